# A discount among three inputs exposed a member's change

**Found by** an independent test of the outlier stage's fixes.

**Symptom.** With equal importance and a discounted third input, a member's least-squares fit recovered 0.976 to 0.9998 of the
second member's change. The bound is 0.941. A discounted fourth input likewise left a mean step of three.

**Cause.** The least factor ¼ / n assumed that a change of n times the median is secret, as large in the classifier, and of the
same size weight. Weight decay and a start from version 0 are public.

**Fix.** An input with less than ¼ of the largest share no longer counts as hiding the others. Blinding noise of the variance
1/16 replaces it, and the same fits give at most 0.932. On three tasks with trained members, the best layer gives 0.61 to 0.86,
and 0.73 to 0.90 with an honest third member. A mean step needs four inputs that count.

**Cost.** With a third input at the factor 2⁻²⁰, versions scored from 2.0 points below to 1.8 above the merge of two without noise
(21 rounds of three tasks). A round of four with a strongly discounted input has no drift correction.

**Tests.** Those on a discounted third and fourth input in `tests/merge/test_blinding.py`. [Buffers](discount-exposes-buffers.md) have their own rule.
