# The discount of another start depended on the inputs' order

**Found by** running the tests on a second CPU type. Two tests of the outlier stage passed on Zen 5 and failed on Zen 4.

**Symptom.** Where training moves twice the base's norm, an update from another start got a weight factor between 1/128 and 1/2.
The test's bound of 1/16 failed in 365 of the 720 orders of six inputs.

**Cause.** Digests order inputs with equal sample counts, and the tests' class statistics, and so their digests, depend on the BLAS.
An unrelated model is matched to the base if it is the first input, and otherwise to the earlier inputs. That gave it a base scale s
between 0.07 and 0.33, which grows with its norm. The excess 0.4 / s was too small at the upper end.

**Fix.** The excess is 1 + c ((0.4 / s)² - 1), where c is the relative change, and at least 1. It is still 1 at s = 0.4.
The square alone leaves a factor of 1/4 at s = 0.33. The square times c is discontinuous, and cost an honest round 6 points.

Running the tests in other input orders then showed the converse. Among four honest inputs that all move 30 base norms, chance gave one
s < 0.4 in 2 of 24 orders. Its factor was 1/4 or 1/16 with the old excess, and 2⁻²⁰ with the new one. So the excess now needs
c < 6.25. At c = 6, the least s of such inputs was 0.77 in 72 merges.

**Cost.** In 405 federations of `tests.properties`, from seed 31000 on, the excess applied to 1 of 7,036 honest updates (seed 31032).
The factors and the accuracy of that round are unchanged. From c = 6.25 on, only its change can discount another start.

**Still open.** If training moves further, alignment can raise s above 0.4. At three times the base's norm, another start keeps
the factor 1 in 2 of the 6 orders of three inputs. No function of s fixes that. It needs another alignment, and
[earlier attempts](unit-order-far-from-base.md) at one weakened the outlier stage.

**Tests.** In `tests/merge/test_outliers.py`, `test_only_long_training_explains_weights_that_lost_the_base`,
`test_a_round_of_multiples_of_the_base_is_refused_but_one_that_grew_as_much_is_not` and
`test_another_start_is_discounted_even_if_training_moves_almost_as_far` run every order.
`test_another_start_is_discounted_if_training_moves_three_base_norms` is expected to fail.

**Later.** [Algorithm 4](../design/screening-evidence.md) fixes the remaining case, and its tests pass.
