# Adapters on a large backbone were merged without a check of the features

**Found by** a reading of the code.

**Symptom.** Small updates of a large backbone omit their reference features. The merge then neither corrected its prediction nor shortened the step, so the classifier could be near chance.

**Cause.** The check needs each input's features, and nodes ran no input of a large backbone.

**Fix.** Without enough uploaded features, nodes run the base and each current input on 1,024 / K reference inputs, from 16 to 256. The feature maps cannot replace those passes:
[they scored 41 to 65 instead of 67 to 80](../design/checked-features.md#corrections). Blinded updates stay unchecked, because their weights are not those that their maps describe.

With the features omitted, version 2 of `benchmarks.unfreezing weak-patterns` rose from 54.8 to 61.4 on seed 200, and from 49.2 to 66.1 on seed 201. Its bases had 57.5 and 63.6.

**Cost.** About 1,024 samples for the inputs, and three passes of 1,024 / K for the base, the trial and the candidate. At the 0.35 s per sample that were measured for a ViT-B,
that predicts about 400 CPU seconds for 60 inputs. It was not measured at that size.

**Tests.** `test_prediction_is_checked_if_members_of_a_large_backbone_upload_no_features` and the two after it in `tests/merge/reference/test_prediction_check.py`.
