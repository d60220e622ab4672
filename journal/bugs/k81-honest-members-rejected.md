# K81: the outlier stage rejected honest members

**Found by** an independent test with really trained, skewed members, and again in algorithm 3 by `tests/properties`.

**Symptom.** A single-class member with Adam's weight decay was rejected as `outlier_random` in two rounds of three. Of 1,782
honest updates on seeds 0 to 99, at least 13 were rejected. With four single-class members of eight and no discount at all,
version 1 scored 47.5% against the plain mean's 68.6%.

**Cause.** The rules took the size of a change, a lost base or a declared rate as proof of a fault, but honest training
produces each. Honest inputs reached base scales of -0.1 and 2.8, a gain of -0.74, a median gain of -0.12, and feature map
coefficients of 22 times the median, where 30 rejected. The low accuracy came from the classifier: it moved a class toward the
feature map of its only holder, which the merged backbone does not follow if that holder hardly trained.

**Fix.**

- Size alone is discounted. A rejection needs values that training does not produce, or a model that fails on its own samples.
- A base counts as at least as large as a default initialisation. Magnitudes are also compared among trained inputs of one base,
  and a feature map is measured by the features that it predicts.
- The classifier keeps the holders' move as a bias only. On 119 saved rounds, that raised the mean accuracy from 69.9% to 72.1%.
- Algorithm 3 carries no updates, so the script about a carried update was adapted to a late update from version 0. The original
  fails only because it counts carried inputs. In a copy whose sixth member uploads from version 0 in rounds 2 to 6, all six inputs are merged
  every time; that one has the factor 1 up to round 4, then ¼ and ⅛.

**Cost.** [Among three inputs](accident-among-three-inputs.md), a wrong rate or start that used to be rejected can now cost accuracy;
[docs/internals/influence.md](../../docs/internals/influence.md#measurements) has the figures. A discounted input counts toward the quorum. On seed 100 of
`benchmarks.class_retention`, classes with one holder score 58.9% instead of 62.8% in version 2, and 76.1% instead of 72.6% in version 4.

**Fixed later.** On seed 5116, two of three honest members lost over 20 points on their own samples and were
[rejected as diverged](rejection-needs-evidence.md), although their merge would have scored 79%.

**Tests.** `tests/properties`, and in `tests/merge/test_outliers.py` those on weight decay, a small base, a late input's features
and small changes that lose accuracy.
