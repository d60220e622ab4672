# Small networks from scratch: short classifier rows slowed their training

**Report.** On a task that is not in this repository, exchange 4 fell from 75.9 in release b3f9f77 to 67.9.

**Method.** `experiments/small_networks/compare_releases.py` runs one loop, without `Member`, on any release: 10 members, 5 epochs of SGD, four rounds.
*Recipe* has each release's loss, clipping and momentum, and *plain* is cross-entropy. Figures are exchange 4 on tuning seed 0, unless stated.

## Finding a task

My first guesses were wrong. I suspected the noise on the means of small classes, then independent starts, then the round momentum that
`load_start_model` no longer applies with Kronecker importance. On six networks, both starts and both loops, algorithm 4 beat b3f9f77 in
21 of 24 runs, and lost at most 1.9. Adam, three times the rate, four members, 25 epochs and diagonal importance lost at most 1.0. Only a fifth of the rate lost more.
So I added tasks whose features must be learned, because the classes are not clusters of the inputs: *mixture* and *teacher*.

| Run | b3f9f77 | 0314fa8 | Algorithm 4 before the fix |
| --- | --- | --- | --- |
| Mixture, recipe, rate 0.006 | 76.2 | 68.2 | 71.0 |
| Mixture, plain, rate 0.006 | 76.2 | 70.7 | 73.0 |
| Mixture, recipe, rate 0.03 | 83.5 | 80.7 | 81.3 |
| A CNN from independent starts, plain | 63.3 | 30.2 | 73.5 |

The first row resembles the report, but I cannot tell whether it is the same fault. The last is another loss of 0314fa8, which algorithm 4 no longer has.

## Cause

The rows that members train against had at most 0.25 times the features' norm, or 0.5. A new network's features have a norm near 1, so its rows had 0.57 to 0.84
where the calibrated ones have 3 to 11. SGD's step in the backbone is proportional to the rows, so a low rate became lower still. A linear probe confirms that the
backbone lost: 77.7 against 81.8.

| Rule | Mixture, recipe, rate 0.006 | At a high rate |
| --- | --- | --- |
| None | 71.0 | |
| Round momentum 0.5 | 73.5 | |
| Add half of the members' mean head | 71.8, and 11 less in round 1 | |
| A constant least limit of 1; 2; 4 | 72.5; 76.3; 79.5 | Unclipped SGD on Fashion-MNIST falls from 65.9 to 60.7; 56.6; NaN |
| A limit of 0.5 or 1 over the largest relative change of the hidden weights, at most 4 | 78.5; 79.5 | No change |
| **A limit of 0.4 over the class means' relative move, at most 2** | Below | No change |

The hidden weights' change is the better signal, but only the outlier stage has it. The cluster [speculates](../design/speculation.md) on that stage's result, so a
continuous value in it would void the speculation of every round. The class means' move is known to the classifier's task. It averages the members' noise away,
so it is also small in late rounds at a high rate. The maximum of 2 keeps that harmless, and leaves every network with a feature norm of 8 or more unchanged.
`experiments/small_networks/row_limits.py` has the rejected rules.

## Result

Means of seeds 100 to 102:

| Run | b3f9f77 | Before | After |
| --- | --- | --- | --- |
| Mixture, recipe, rate 0.006 | 77.3 | 72.4 | 79.4 |
| Mixture, plain, rate 0.006 | 79.0 | 72.8 | 77.5 |
| Teacher, recipe, rate 0.006 | 65.5 | 60.9 | 65.0 |
| Mixture, recipe, rate 0.03 | 84.7 | 83.2 | 83.9 |
| Mixture, plain, rate 0.09 | 81.4 | 84.0 | 84.0 |
| An MLP on Fashion-MNIST, recipe, rate 0.004 | 77.8 | 75.0 | 75.0 |

On 85 random federations of `tests.properties`, nine of them known for divergence, the rule applied in 48. It changed their round 4 by -2.3 to +2.2, and by
+0.04 on average, and no update was rejected.

**Open.** The MLP on Fashion-MNIST stays 2.8 below b3f9f77. Its class means move by over half of the features' norm in round 1, so the rule hardly applies, and the rule on the weights'
change gained only 0.6. I suspect that a discriminant fits ten classes worse than b3f9f77's blend with the trained rows, but did not test that.
