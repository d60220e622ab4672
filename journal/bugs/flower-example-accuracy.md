# Algorithm 3 costs the Flower example accuracy at a high learning rate

**Found by** a new measurement for docs/member/flower.md.

**Symptom.** Round 4 on seed 0 fell from 88.0% to 86.5% at the example's rate of 0.02, and from 83.4% to 78.5% at 0.1.

**Method.** The example's ClientApp and strategy ran in one process, with new noise secrets in each run. Round 4, in percent:

| Code | Rate 0.02, mean of seeds 1 to 12 | Six runs of seed 0 | Rate 0.1, mean of seeds 1 to 12 | Six runs of seed 0 |
| --- | --- | --- | --- | --- |
| e9feae8, with algorithm 2 | 85.2 | 87.8 to 88.2 | 81.8 | 82.9 to 84.0 |
| The next commit, which adds algorithm 3 | 84.7 | | 75.0 | |
| With all later fixes | 84.7 | 86.2 to 86.4 | 73.9 | 74.8 to 78.5 |
| The same without extrapolation | 84.6 | | 79.5 | |

**Cause.** The earlier figures were those of algorithm 2. The loss came with algorithm 3; the later fixes add at most 1.1 points,
which may be noise. At the rate of 0.1, the [extrapolation](../design/extrapolation.md) accounts for 5.6 of the 8 points. Probably
it lengthens changes that are already too long. The remainder, and the 0.5 points at 0.02, were not traced to one part.

**Fix.** Algorithm 4 [shortens the first layer's change by its noise](../design/extrapolation.md#high-learning-rates). Seed 0 has 86.7 at the rate 0.1.

**Test.** `test_high_learning_rate_is_as_accurate_as_with_algorithm_2` in tests/flower/test_example_accuracy.py.
