# A round erased the classes that it had no samples of

**Found by** an independent test.

**Symptom.** A round of two new classes took the other 38 from 82% to 6%, and to 0% with a cosine head. A trained initial model's classes without
samples fell from 92% to 8%. A round of 4 of 40 classes took the version and the refitted classifier from 83% to 57%.

**Cause.** The merge kept no row of the base. It decoded a mean from each row with the covariance of the round's few classes, and guessed from the rows'
norms and correlations which classes were learned.

**Fix.** Algorithm 5 publishes the base's head plus a part of the discriminant, and records unlearned classes in their rows.
[The design](../design/learned-classes.md) has the options. The three cases then had 78%, 95% and 83%.

**Cost.** Three to five more simulations per classifier if a learned class has no samples, or with a cosine head. On 36,000 classes of 32 features, a
merge took 1.0 to 3.8 core-seconds instead of 0.5 to 3.2 (one run each). A partial round with fewer classes than features moves the backbone a quarter as far.

**Tests.** `tests/torch/test_partial_rounds.py`, `tests/merge/classifier/test_learned_classes.py`.
