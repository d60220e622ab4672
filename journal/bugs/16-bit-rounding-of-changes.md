# Rounding to 16 bits distorted the mean step and removed privacy noise

**Found by** an independent test of the step, with tiny bfloat16 changes.

**Symptom.** Members moved a tenth of a layer's elements by one unit in the last place, in bfloat16 or float16.

| Case | Result |
| --- | --- |
| A reduced step | The mean step had 2.2 times the intended noise energy in bfloat16, and 0.87 of the mean change in float16. |
| A late input of age 2 | Its change was missing from the mean step. |
| A repeated merge of 16 inputs without one, at the `noise_variance` 2 | Two mean steps gave 0.98 of the absent member's change; the bound is 0.5. |

**Cause.** The views that rebase, scale and blind an input each rounded their result to the parameter's dtype. That removes whatever is below half
a unit in the last place, and the mean step then divided the rounding error by the step.

**Fix.** In algorithm 3 those views return float32, and only the published tensor is rounded. Algorithm 2 still rounds its late inputs.

**Cost.** A row block of such an input takes twice the memory. The digest of the `bfloat16` case changed; float32 merges keep their bits.

**Tests.** `tests/merge/test_16_bit_changes.py`.
