# A finished training always becomes an update

**Problem.** Trials of 0314fa8 lost a round in four ways: a second job's refused update filled the next round, one NaN image or a
pass with 7 times the training's memory ended `finish_round`, and `start_round` consumed a loader's restored position.

## One owner of a state directory

| Option | Result |
| --- | --- |
| Lock when a `Member` is created | A production process that only calls `load_version` would be refused for days. |
| A file with a process id | A kill leaves it, and the id means nothing on another machine or in a container. |
| `lockf` | Forks do not inherit it, but closing any descriptor of the file releases it, as a backup in the process would. |
| `flock` from `start_round` to the receipt (chosen) | A fork closes its copy, so an orphaned loader worker holds nothing. The members of one process share it. |

No lock covers two directories, or a file system whose locks are local to a machine. So an update that the cluster refuses as a
duplicate is marked, and is sent again only if the operator has rejected the first.

## Unusable samples

A test of the inputs is not enough. NaN can be a valid missing value, `tanh` turns an infinite input into finite logits with
infinite factors, and a zero sample can have finite logits and an infinite gradient. So the screen runs the backward pass. That
would double the cost of every update, so `create_update` screens only after an attempt has raised `non_finite_value`.

A wrapper around the data set would be the simplest way to skip an unreadable file, but `get_worker_info().dataset` would then be
the wrapper. Instead, the indices of a failed batch are loaded one by one, and the read continues with the rest.

More than 8 samples and 10% are an error, because a diverged model or an unmounted disk must not give an update.

## Memory

A failed batch has added to some sums and not to others. A copy of the sums before each batch would cost memory when it is
scarce, so the whole estimate starts again with half the batch size. An attempt normally fails in its first batch.

## The loader's position

`load_state_dict(state_dict())` is no identity: after a finished pass, it makes some loaders skip the next one. So the attributes
of the loader, its samplers and its data set are restored, and `load_state_dict` is called only if the state still differs.
