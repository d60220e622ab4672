# Blinding missed columns, buffers and later lost merges, and tripled the update

**Found by** a reading of the code; the size by an independent test.

| Symptom, with one member absent | Cause | Fix |
| --- | --- | --- |
| Repeated columns revealed those of its change. | The sketches covered tensors and rows. | They cover the second axis too. A column needs a cosine beyond chance for the change's effective rank. |
| A repeated training revealed its buffers. | Only parameters got noise. | If a parameter gets noise, so does each repeated floating-point buffer, in proportion to its distance from the replaced version's. A value that all members share is thus kept. |
| After a restore that lost two merges, the second revealed its whole change. | The cluster does not know how many merges it lost, and demanded one comparison. | The SDK counts them from its uploads' lost bases, and compares by itself. With a cached base, it sketches the change instead of the weights, so a new training needs no noise although its predecessor's base is lost. |
| Blinded updates were three times as large. | The SDK decoded the 8-bit changes and sent float32. | It encodes them again. A record of an earlier SDK still gives the bytes that it sent. |

**Cost.** The table has the points that a repeated merge loses, in 160 rounds with BatchNorm and three to six inputs, from held-out seeds of `tests/properties` (72000 and up, 73000 and up).

| Mean; worst | Exact repetition | New batches |
| --- | --- | --- |
| Before | 0.65; 10.8 | 0.53; 12.9 |
| With columns and buffers | 0.72; 10.2 | 0.61; 20.4 |

A sketch has 128 more bytes per column. For a matrix of 2.4 million elements it takes 9 ms instead of 8, or 15 for float32 weights with a cached base. The first blinding of a model with buffers downloads the replaced version, unless it is cached. A small backbone's
copy without noise is still float32, so a small MLP's update grew from 498 to 931 kB.

**Limits.** Running statistics must fit the weights, so their noise ends at a quarter of a deviation or of a variance. After a restore the replaced version is lost,
so a buffer that all members changed to one value gets noise too.

**Tests.** `test_repeated_columns_do_not_reveal_those_of_an_absent_member` and `test_second_merge_after_a_restore_that_lost_two_hides_an_absent_member` in
`tests/known_issues/test_privacy.py`; `tests/end_to_end/test_repeated_buffers.py`; `test_members_blind_as_many_merges_as_a_restore_lost_if_they_repeat_them` in
`tests/end_to_end/test_differencing.py`; `test_blinded_update_keeps_its_8_bit_changes` in `tests/end_to_end/test_quantized_changes.py`.
