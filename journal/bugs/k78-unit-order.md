# The model depended on a member's unit order

**Found by.** An independent test of the merge. A property test on trained members found the guard choosing the unaligned candidate.

**Symptom.** Permuting one member changed a layer's merged change by 20%. With one permutation in all members, the version lost the
base's order, and with it the classes that nobody held.

**Cause.** Shares, importance sources and the kind of a layer's term depend on which tensors are equal, and each candidate tested that
on its own or on stored tensors. A common permutation gave a tie, or pinned the units through a frozen tensor. The blinding noise
followed the stored order.

**Fix.** Those decisions are made on the aligned inputs for both candidates. The unaligned candidate applies the majority's
moves to all inputs. Breaking ties toward the aligned candidate would not do: the two differ by rounding, and by any unit that only
one input moves. A reordered copy of a base's tensor pins nothing, and noise is drawn in the aligned order.

**Cost.** Without a base, unaligned tasks no longer run during the alignment.

**Test.** `tests/merge/test_unit_order.py` compares digests.
