# Weight decay of 16-bit parameters counts as a change

**Found by** an independent test. **Open.**

**Symptom.** Four members trained a bfloat16 `Embedding(300, 64)` for 80 steps of `Adam(lr=1e-3, weight_decay=1e-4)`, and only one had 50 of the tokens.
The version changed 35 to 43 of those rows, and another member recovered 0.69 to 0.84 of that change.

**Cause.** A step near one ulp rounds to 0 in some elements and to whole ulps in others, and the optimizer's state is rounded too. The decay then fitted none of the functions in
[`find_decayed_rows`](decayed-rows-count-as-trained.md). AdamW, SGD and RMSprop have the same fault, in float16 too. Only float32 tensors have 8-bit changes, and their quantisation hid no further row.

**Failed attempts.** Each classified more 16-bit rows of at least 12 elements as decayed.

1. *Direction:* at least 4 elements moved toward 0 and none away from it. The version then changed none of the 50 rows, but the rule
   [withheld trained rows](16-bit-trained-rows-withheld.md) and was reverted.
2. *Order:* also, the final magnitudes are nondecreasing in those of the base, to within 1/32 of the row's largest decay. Magnitudes below 1/8 of that decay count as equal, because Adam oscillates there.
3. *Strict order:* the same to within 1/128, with at least 12 moved elements.

One member trained an embedding and an MLP, and 300 rows had no gradient. Each cell has the percentage of trained rows that count as decayed, then that of untrained rows that count as changed.
The rules were chosen on 12 settings, which include the first three, and checked on 40 others, which include the rest.

| Dtype, optimizer, learning rate, decay, steps, row length | Current rule | Direction | Order | Strict order |
| --- | --- | --- | --- | --- |
| bfloat16, Adam, 3e-3, 1e-3, 300, 16 | 0 / 100 | 13 / 0 | 0 / 0 | 0 / 57 |
| bfloat16, Adam, 3e-3, 1e-2, 300, 64 | 0 / 94 | 46 / 0 | 19 / 0 | 4 / 0 |
| bfloat16, Adam, 1e-3, 1e-4, 80, 64 | 0 / 82 | 6 / 0 | 1 / 24 | 1 / 36 |
| bfloat16, Adam, 1e-3, 1e-2, 150, 48 | 0 / 96 | 86 / 0 | 23 / 37 | 13 / 55 |
| bfloat16, Adam, 2e-3, 1e-5, 200, 128 | 0 / 100 | 0 / 0 | 0 / 100 | 0 / 100 |
| float16, Adam, 1e-3, 1e-2, 150, 24 | 0 / 98 | 86 / 0 | 74 / 1 | 67 / 2 |
| bfloat16, RMSprop, 1e-3, 1e-2, 100, 24 | 0 / 99 | 85 / 0 | 60 / 0 | 42 / 0 |

A short trained row often preserves the order, because its magnitudes are far apart. A long decayed row often does not, because rounding depends on the exponent.
Tests of unimodality and of the share of well interpolated elements missed up to 100% and 90% of the untrained rows in the first 12 settings.
A fit across all rows of a tensor was not tried: `count_changes` reads a range of rows, and its result must not depend on that range.

**Related limits.** The current rule also classifies trained rows as decayed if a very strong decay dominates their change. With momentum SGD at 0.05 and the decay 1e-2, that held for 64% of
the bfloat16 rows of 48 elements and 29% in float32; with 5e-4, for 2% and none. With Adam at 5e-3 and 3e-2, it held for 28% and 86% of the rows of 24. The effect on accuracy was not measured.

In every dtype, the first steps of an L2 penalty can move elements across 0 to a larger magnitude. After 5 steps of Adam at 1e-2 on weights with the deviation 0.02, 73% of the rows
of 64 elements count as changed. At 1e-3, at most 2% do, and none from 5 steps on. That has a strict xfail test in `tests/known_issues/test_privacy.py`.

**Tests.** `test_16_bit_rows_of_one_member_keep_the_base` and `test_rows_of_one_member_keep_the_base_under_an_l2_penalty_in_bfloat16` in `tests/merge/test_decayed_rows.py` are strict xfails.

## Why `withheld_changes` often lists every member

The same test saw this in ordinary rounds. Four members trained a ReLU network with three hidden layers of 64 units with AdamW, and all six rounds listed all four.
Each round withheld 1 to 5 rows. In every round, at least one was an inactive unit that no member had trained, and the others had one trainer.

Weight decay does not count toward the three changes, so such a row keeps the base's value. But each upload differs from the base there, and the list names every input with a discarded difference.
That is intended: the manifest's `withheld_code` follows from the list, and tells an auditor that the objective omits rows of the uploads. A listed member has therefore not necessarily lost any training.
`test_every_input_that_decayed_an_untrained_row_has_a_withheld_change` pins both cases.
