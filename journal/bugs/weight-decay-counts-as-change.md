# Weight decay counted as a change of a row

**Found by** a reading of the code.

**Symptom.** One member trained some rows of an embedding, and the others' optimizers only decayed them. A fit on the version and its base recovered
that member's whole change.

**Cause.** The rule for rare changes counted every input whose row differed from the base's.

**Fix.** In algorithm 5, `formats/decayed_rows.py` finds the rows whose elements moved toward 0 by a function of their magnitude. A test for a multiple of the base
would miss the L2 penalty of `torch.optim.Adam`, which moves all elements about equally far. Such rows count as unchanged, for the mean step too.

A first version also kept the base's row where weight decay had removed a unit, which revived it with the running variance of a dead one. So decay still counts
before a BatchNorm, and in a row that it halves and that no input trained.
Withholding the units that only the third of three members left inactive cost seed 93673 of `tests/properties` 1.1 points. So a unit that two inputs trained
is rounded instead, which costs it 0.2, and lets each of the two recover up to 0.94 of the other's row.

**Cost.** A row that no member trains no longer decays, because it would otherwise show which rows one member trained. Training below 1/32 of a row's
decay counts as decay. For each input that it reads, a count takes 0.6 ms more for a trained matrix of 2.4 million elements, and 9 ms for one that AdamW only decayed;
the L2 penalty of Adam also needs a sort. With the dither, the rule changed 17 of 249 ordinary merges from the held-out seeds 74000 and up of `tests/properties`.
The worst lost 0.15 points, and the mean was under 0.01.

**Limits.** A layer before a BatchNorm, a vector, a row of under 4 elements, and a late input whose own base has another row still count as changed.

**Tests.** `test_weight_decay_of_the_others_does_not_reveal_the_only_change_of_a_row` and
`test_embedding_rows_of_one_member_keep_the_base_under_weight_decay` in `tests/merge/test_rare_changes.py`.
