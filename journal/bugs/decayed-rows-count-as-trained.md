# Rounding errors and blinding noise made a decayed row count as changed

**Found by** an independent test.

**Symptom.** Only one member had some tokens, and the version published its embedding rows, although the others changed them only by
[weight decay](weight-decay-counts-as-change.md). Another member recovered 0.96 of the change after 1,000 steps of AdamW at the rate 2e-5,
and 0.999 in the merge after a rollback.

**Cause.** Two errors exceeded the tolerance of 1/32 of the decay.

- At that rate, a step's decay is 2 or 3 ulps, and an element rounds in the same direction in every step. The error stays at 5 to 15% of the decay.
- The SDK blinded every changed row, so a decayed row got noise of the size of its decay. That is too small to hide a trained row.

**Fix.** `formats/decayed_rows.py` also accepts a row whose decay in ulps is a nondecreasing function of the mantissa. That holds for any step count and schedule,
so it needs no larger tolerance. The same test on the magnitude covers the L2 penalty of Adam in rows of 12 elements or more.
The SDK uses the same function, and adds no noise to those rows. A blinding record of an earlier SDK still reproduces its digest.

| Undetected rows after 1,000 steps, before → after | 8 elements | 16 | 64 | 768 |
| --- | --- | --- | --- | --- |
| AdamW, rate 1e-5 | 99.5% → 0 | 100% → 0 | 89% → 0 | 39% → 0 |
| AdamW, rate 5e-5 | 74% → 0 | 92% → 0 | 89% → 0 | 0 → 0 |
| SGD, decay of 4e-8 per step | 98% → 0 | 99.8% → 0 | 100% → 0 | 84% → 0 |
| Adam, L2 penalty | 99.8% → 99.8% | 100% → 0 | 0 → 0 | 0 → 0 |

**Cost.** Of rows that AdamW trained for 1 to 100 steps, about 0.01% count as decayed at 8 elements, and none did from 16. If training changes 1 element in 32,
about 2% of the changed rows do at 8 elements, and under 0.1% at 64.
For 2.4 million elements, the test takes 1.2 ms if they are trained and 16 ms if they decayed linearly, as before. With accumulated rounding errors, it takes
390 ms instead of 370, and a count now reads every input for such rows instead of the first three. Blinding takes about as much longer.

**Limits.** Rounding errors still count in a row of under 8 elements, and the L2 penalty in one of under 12: there, trained rows would often pass the test by chance.
The noise of an earlier SDK still counts, because an update does not state its noise per row. Both have strict xfail tests in `tests/known_issues/test_privacy.py`.

**Tests.** `tests/merge/test_decayed_rows.py`.
