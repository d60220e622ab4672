# A mixture of SDKs spoiled the classifier

**Found by.** Independent tests of the core and of upgrades.

**Symptom.** With one upgraded member among five, version 1 scored 8.7%, against 34% with none and 49% with all.

**Cause.** An earlier SDK measures class statistics on 0.8 times the base's features plus 0.2 times its own, and the current one on the
base's. The merge pooled both, and then applied the upgraded member's whole feature map to every class.

**Fix.** Only statistics of the same features are pooled. While over a quarter of the inputs lack a feature map, the others are converted with their
own maps. Otherwise those inputs are mapped by the regression for late inputs. The case above now gives 38.7%. With only half of the
demo's members upgraded, the regression was up to 5 points worse than the conversion; with three quarters it was better in all six rounds.

**Cost.** No classifier is refitted until three quarters of the inputs have a feature map.

**Test.** `test_no_mixture_of_sdks_is_worse_than_the_earlier_sdk_alone` in `tests/merge/test_trained_networks.py`.
