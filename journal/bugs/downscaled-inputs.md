# One member with very small inputs ruins a BatchNorm model

**Found by** an independent test of the merge.

**Symptom.** In round 2, one of four members divided its inputs by 255. It kept its full weight, and the accuracy fell from 88% and 91% to 32% and 28%
(two seeds). The plain mean of the inputs had 89% and 92%.

**Cause.** The outlier stage bounds activations only from above. Probably the merge then divides that member's weights by its very small
running deviation, so that they dominate the folded layer. That is not confirmed.

**Fix.** Updates report [the scale of their inputs](../design/input-scale.md), and the merge rejects or discounts such an update. One of an earlier SDK
still keeps its weight.

**Tried before.** Substituting the plain mean's backbone raised one merge from 19% to 65%; its running statistics changed nothing.
A lower bound in the outlier stage has not been tried. It must not discount honest members whose units weight decay has shrunk.

**Test.** `test_one_member_with_smaller_inputs_does_not_lower_the_accuracy` in tests/properties/test_downscaled_inputs.py.

**Later.** [Algorithm 4](../design/screening-evidence.md) fixes the remaining case, and its tests pass.
