# A member with unfamiliar images loses its exclusive classes

**Found by** independent tests of the outlier stage, with inverted images.

**Cause.** Such images cause the same label conflict as wrong labels, and the merge then ignores all class statistics of that input.

**Failed attempts.** Using every exclusive mean cost up to 19 points with wrong labels.

Commit 782ddec used the exclusive means only if most of them displaced no class that the round or the base knows. On 16 seeds of
`tests/properties` that it was not tuned on, the inverted member's exclusive classes reached 49% instead of 0% in version 4, and the total
rose from 63.8% to 71.3%. It was reverted after an independent review, for these reasons:

- Wrong labels pass too. A member with reversed labels got its two exclusive classes published under each other's names. A discounted
  label order cost up to 1.1 points instead of 0.1 in `benchmarks.accidents`, and up to 2.8 on the small federations.
- The other classes lost 2.8 points, at worst 5.6.
- The first conflicting input in the canonical order claimed a class. Beside a member with unrelated class means, the inverted member lost
  classes in 5 of 10 draws.
- Two tests of `tests/merge/test_outliers.py` require the whole classifier to stay within 5% of that of the peers, and the commit had weakened them
  to the peers' accuracy. No rule that learns these classes can pass them, because both kinds of member send the same statistics. They are restored.

**Test.** `test_the_exclusive_classes_of_a_member_with_inverted_inputs_are_learned` in `tests/properties` is expected to fail.

**Later.** [Algorithm 4](../design/screening-evidence.md) fixes the remaining case, and its tests pass.
