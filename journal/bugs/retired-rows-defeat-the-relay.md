# Retired first rows made the classifier's tasks fetch every input's weights

**Symptom.** From the third round of a changing catalog on, `classifier/importance` took 17 to 48 s on a cluster, and `classifier/pooled` 21 s.

**Cause.** Each task of a layer asks whether the inputs' weights are equal. The tasks beside the class statistics answer that from
[relayed](../design/classifier-tasks.md) rows: the first ones, and each input's first held row. The oldest classes are retired first, and a row
that the base has retired reads alike in all inputs. So the tasks compared a whole block of each input, and fetched its chunk from the
node with the weights: up to 1 GB for 60 inputs.

**Fix.** The second relayed row is the first held one that is not retired. No bit changes.

**Test.** `test_retired_first_rows_make_no_task_read_both_the_weights_and_the_statistics`.
