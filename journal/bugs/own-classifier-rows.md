# Without an initial model, a member's own classifier was permuted, and a `peft` model refused

**Found by.** An independent test.

**Symptom.** A model that a member had trained alone fell from 99% to under 5% in `start_round`. A `peft` model with its own number of classes
raised `wrong_shape`.

**Cause.** Row i became the catalog's class i, whatever it was trained for. The unused original in `modules_to_save` was not resized.

**Fix.** `torch/member/own_weights.py` names the rows as they were loaded. Otherwise, with one row per label, the predictions for 256 samples
decide between the labels' order and the catalog's, by the sign test of `create_update`. Without a significant difference, a trained classifier is
[tested on the reordered labels](few-reordered-labels.md), and an untrained one of the catalog's size keeps its rows, unless a callback's unfinished round has the labels' order. The original gets the catalog's size.

**Failed attempt.** The row count alone decided. That permuted a plain loop's checkpoint of round 1 after a cancellation or `restart=True`,
from 99% to under 5%.

**Cost.** One forward pass over 256 samples in such a round; not timed. Of a stream, only the first 512 samples are candidates.

**Tests.** tests/torch/test_own_weights.py.
