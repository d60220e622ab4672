# The merge as a Flower strategy

Teams with a Flower app want the merge without a second server. The strategy must also give them what the accuracy
depends on between rounds: carried updates, the mean step and drift correction.

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| API | The Message API, as a subclass of its `FedAvg` | The legacy `Strategy` too: a second copy for a deprecated runtime |
| Round sequence | `rounds.in_memory.merge_round`, which the accuracy benchmark runs too | A copy in the strategy, which the benchmark would not measure |
| An update in a message | The update file, as one `Array` of bytes | One `Array` per tensor: Flower uses `np.save`, which has no bfloat16, and the metadata needs a second format |
| The model in a message | Flower's own record | A model file: evaluate functions would have to change |
| Previous model, for momentum without a mean step | The server sends it | `context.state` lacks it after a round in which the node was not sampled |
| A disconnected node's update | Dropped | Carried, as on a cluster: a SuperNode without authentication returns under a new id and would count twice. The cost in accuracy was not measured. |
| Test environment | A venv that adds Flower to the packages of `.venv` | One venv: Flower 1.47 needs older `cryptography`, `rich` and `typer` than the lock file. A separate one installs torch twice. |

## Learning rate

The example's accuracy in percent after round 1 / 4, as means of seeds 10 and 11, with both apps in one process:

| Rate | 0.01 | 0.02 | 0.05 | 0.1 | 0.2 |
| --- | --- | --- | --- | --- | --- |
| `FedAvg` | 26.5 / 70.0 | 34.9 / 74.8 | 44.4 / 78.0 | 46.7 / 78.0 | 7.3 / 6.2 |
| `MergeStrategy` | 66.6 / 84.4 | 72.3 / 84.5 | 74.9 / 82.9 | 74.6 / 66.6 | 60.1 / 28.4 |

At 0.1 the merge gets worse with each round. Round 4 reaches 75.4 without drift correction, 71.4 without round momentum,
and 80.4 without both. The main cause was the loss margin, which now applies only to models with BatchNorm
(journal/design/adaptive-merge.md). The table predates that change.

## Test time

A SuperNode starts a process for each message, and each imports torch. Four nodes, two rounds and both strategies took
101 s on two shared cores. The test on real processes therefore has two nodes, and the cases that need a mean step or a
fault run Flower's round loop on a grid in the test's process.
