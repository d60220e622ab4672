# Finding wrong preprocessing by the scale of the inputs

**Problem.** One member that divided its inputs by 255 twice [took a BatchNorm model from about 90% to 30%](../bugs/downscaled-inputs.md).
The outlier stage bounded activations only from above, and the member learned of no mistake before its days of training.

| Option | Verdict |
| --- | --- |
| A lower bound on activations | Not built. Weight decay shrinks honest members' activations by any factor. |
| The first layer's Kronecker factor | Not built. Diagonal updates and frozen first layers have none. |
| A deviation per channel | Not built. The common mistakes scale all channels alike, and the format would depend on the input's layout. |
| **One scalar: the median deviation within a sample** | Chosen. It depends neither on the batch size nor on a few bad samples. |

The update reports the scalar. The merge compares it with the round's median, which covers round 1, and publishes that median.
`start_round` compares its first read of the loader with it, at no further read.

The factor 2.5 comes from a throwaway prototype on rendered photographs, in which no honest member's channel exceeded 2.06. It was not
measured again for this scalar. Other inputs, such as counts or audio, were not measured at all, so `start_round` refuses them only
at the factor 30, at which the merge would reject the update anyway.

**Result.** `tests/properties/test_downscaled_inputs.py` keeps over 90% with one of four members' inputs divided by 4.4 or by 255.

**Not covered.** Round 1 before the training, since no statistic exists yet. Models with a `loss_function`. Inverted or BGR images, and
the factor 2.2 between the two usual normalisations. The prototype found inversion and BGR by undoing each and scoring the base.
