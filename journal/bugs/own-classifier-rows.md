# Without an initial model, a member's own classifier was permuted, and a `peft` model refused

**Found by.** An independent test.

**Symptom.** A model that a member had trained alone fell from 99% to under 5% in `start_round`. A `peft` model with its own number of classes
raised `wrong_shape`.

**Cause.** Row i became the catalog's class i, whatever it was trained for. The unused original in `modules_to_save` was not resized.

**Fix.** `torch/member/own_weights.py` names the rows by the rule of `map_classes`: as loaded, else by the labels if they are as many, else by
the catalog. A checkpoint of the unfinished round keeps that round's order. The original gets the catalog's size.

**Cost.** Members with one seed and different label orders no longer start from the same classifier.

**Tests.** tests/torch/test_own_weights.py.
