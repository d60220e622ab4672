# Weight decay of 16-bit parameters counted as a change

**Found by** an independent test.

**Symptom.** Four members trained a bfloat16 `Embedding(300, 64)` for 80 steps of `Adam(lr=1e-3, weight_decay=1e-4)`, and only one had 50 of the tokens.
The version changed 35 to 43 of those rows, and another member recovered 0.69 to 0.84 of that change.

**Cause.** A step near one ulp rounds to 0 in some elements and to whole ulps in others, and the optimizer's state is rounded too. The decay then fitted none of the functions in
[`find_decayed_rows`](decayed-rows-count-as-trained.md). AdamW, SGD and RMSprop had the same fault, in float16 too. Only float32 tensors have 8-bit changes, and their quantisation hid no further row.

**Fix.** Rounding preserves the direction. With a 16-bit base, a row of at least 12 elements has only decayed if at least 4 elements moved toward 0 and none away from it.
The SDK shares that function, so it does not blind those rows. The same rounds now change none of the 50 rows.

| Undetected rows after 80 steps, before → after | 16 elements | 32 | 64 |
| --- | --- | --- | --- |
| bfloat16, Adam at 1e-3, L2 penalty 1e-4 | 100% → 9% | 92% → 0% | 83% → 0% |
| bfloat16, AdamW at 1e-2, decay 0.3 | 100% → 0% | 100% → 0% | 100% → 0% |
| float16, AdamW at 3e-3, decay 0.1 | 97% → 24% | 99% → 1% | 100% → 0% |

**Cost.** A trained 16-bit row counts as decayed if the decay outweighs the training in every element. After 500 steps of AdamW at 1e-2 with the decay 0.3 and random gradients,
that held for 42% of the float16 rows of 16 elements, 3% at 64 and none at 256. Without strong decay, the rate rose by at most 1 point.
The time is unchanged: 0.53 s for 2.4 million decayed bfloat16 elements, before and after. Float32 tensors do not reach the rule: 12 rounds of `benchmarks.heads` and
`benchmarks.class_coverage` have the same models, side outputs and objectives.

**Limits.** A row in which the decay changes fewer than 4 elements, or a row of under 12, needs one of the earlier tests.
In every dtype, the first steps of an L2 penalty can move elements across 0 to a larger magnitude. After 5 steps of Adam at 1e-2 on weights with the deviation 0.02, 73% of the rows
of 64 elements count as changed. At 1e-3, at most 2% do, and none from 5 steps on. That has a strict xfail test in `tests/known_issues/test_privacy.py`.

**Tests.** `test_16_bit_rows_of_one_member_keep_the_base` and `test_rows_of_one_member_keep_the_base_under_an_l2_penalty_in_bfloat16` in `tests/merge/test_decayed_rows.py`.

## Why `withheld_changes` often lists every member

The same test saw this in ordinary rounds. Four members trained a ReLU network with three hidden layers of 64 units with AdamW, and all six rounds listed all four.
Each round withheld 1 to 5 rows. In every round, at least one was an inactive unit that no member had trained, and the others had one trainer.

Weight decay does not count toward the three changes, so such a row keeps the base's value. But each upload differs from the base there, and the list names every input with a discarded difference.
That is intended: the manifest's `withheld_code` follows from the list, and tells an auditor that the objective omits rows of the uploads. A listed member has therefore not necessarily lost any training.
`test_every_input_that_decayed_an_untrained_row_has_a_withheld_change` pins both cases.
