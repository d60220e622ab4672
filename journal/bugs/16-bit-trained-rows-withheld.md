# Trained 16-bit rows were withheld

**Found by** an independent test. It was a regression of 3bb212f2, and no release had it.

**Symptom.** Four members trained a bfloat16 embedding of 400 rows and an MLP for 300 steps of `Adam(lr=3e-3)` with an L2 penalty. Version 1 kept the base's value in rows that all four had trained.

| Row length, penalty | Withheld rows, before → after | Accuracy of version 3, before → after |
| --- | --- | --- |
| 16, 1e-3 | 41 of 311 → 0 | 82.1% → 84.5% |
| 32, 1e-3 | 29 of 304 → 0 | 88.4% → 89.1% |
| 64, 1e-3 | 37 of 312 → 0 | 93.5% → 93.4% |
| 16, 1e-2 | 208 of 312 → 0 | 44.5% → 52.9% |
| 64, 1e-2 | 209 of 295 → 0 | 80.4% → 86.2% |

**Cause.** `find_decayed_rows` classified a 16-bit row as decayed if no element grew in magnitude. With an L2 penalty, the gradients scale each element's decay, and rarely reverse it.

**Fix.** That rule is removed. Of algorithm 5's golden digests, only `bfloat16-decay` and `float16-decay` change.

**Cost.** [Weight decay in 16 bits counts as a change](16-bit-decay-counts-as-change.md) again. That file has the figures of the stricter rules that failed too.

**Test.** `test_bfloat16_rows_that_all_members_trained_with_an_l2_penalty_are_published` in `tests/merge/test_decayed_rows.py`. With the rule, its three cases withheld 65% to 98% of the rows.
