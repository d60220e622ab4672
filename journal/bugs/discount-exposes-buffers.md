# A discount among three inputs exposed a member's buffers

**Found by** an independent test of [the noise that replaces a discounted input](discount-exposes-change.md).

**Symptom.** With a strongly discounted third input, a buffer was the mean of two, so either member computed the other's.

**Cause.** Only parameters got noise. Additive noise can make a variance negative.

**Fix.** In each element, one of the two inputs moves toward the other by a secret fraction of up to 0.87. The seed is a hash of both inputs'
buffers in that layer. Values stay between the two, and equal or infinite ones are unchanged.

**Cost.** On 97 rounds with BatchNorm from `tests/properties`, reduced to three inputs with one at the factor 2⁻¹⁰, the accuracy changed by -0.4 points
on average, and by -10.4 to +10.1 in single rounds. Other rounds are unchanged.

**Open.** If only one input has no strong discount, no trusted value is left to mix with. A search can narrow down a layer's buffers if they have
very few elements.

**Tests.** `test_discounted_third_input_does_not_reveal_a_buffer` and `test_running_statistics_of_two_inputs_are_hidden_and_stay_between_them`
in `tests/merge/test_blinding.py`. The one on two discounted inputs is expected to fail.

**Later.** [Algorithm 4](../design/screening-evidence.md) fixes the remaining case, and its tests pass.
