# A training's identity and life cycle

**Problem.** The cluster knew a training only by its update's digest. Blinding, a move onto a newer version and a second job each
change the digest, so one round's training could be merged twice. The member guessed the rest from its own record, which a kill can
leave behind the cluster, and it discarded its update on four exception types, whoever had raised them.

## Identity

| Option | Result |
| --- | --- |
| A field of the update's descriptor | Nodes of 5d6e97d3 refuse unknown fields there, and it changes digests or must be excluded from them. Not built. |
| An id that is derived from the base version | It is equal in two jobs, but also in a corrected training after a rejection, so it can neither refuse the rejected one nor mark checkpoints. Not built. |
| A random id alone | Two jobs with separate state directories get different ones. Not built. |
| A query before each repeated upload | A rejection can fall between the query and the upload. Not built. |
| **A request header with a random id, the start version and the digest before blinding** | Chosen. |

The commit writes the member's existing receipt key also for the id and for the digest before blinding. The start of an upload reads
them in its transaction, and the commit reads the id's key again if the member has a rejection in the round.
`start_round` waits for the member's last update, so an input of the member in a version after the start
version is another job's; the check reads the last 256 manifests at most.

Promise 7 holds, because the keys are per member, and no manifest or status shows the values. No feature version is needed: an earlier node
ignores the header, preserves the upload's new field, and follows a receipt key to its upload. It only does not enforce the rule, so
the SDK keeps its own check before it repeats a refused upload.

An upload without a training, or of a new one, still replaces a rejected one with the same bytes. That is how a member undoes an
operator's mistake. Refusing those bytes in any training was tried, and failed: a seeded `Trainer` repeats them exactly, so it could
never upload again after a cancellation.

## Save first

The move onto a newer version needs a download, and the importance must be measured on the moved weights.

| Option | Result |
| --- | --- |
| Short timeouts before the save | A kill during a slow download still loses the training. Not built. |
| Save only the weights, and create the update later | A later process has neither the round's samples nor, with other ranks, their counts. Not built. |
| **Save the update for its own base, and replace it if a newer version exists** | Chosen. A late member estimates its importance twice. |

A kill between the two saves leaves an update whose base may be too old. So the record keeps the unfinished round until the
receipt, and that refusal returns the member to its checkpoint. Both saves are staged in a directory that is named after
the digest, and the record commits them.

## What ends a training

Only a 422 or 413 of a node, or an update that fails validation against the cluster's current spec, or whose base the version list
shows as gone. An HTTP error without a node's error document became an outage for every call, because callers also took a proxy's 404
for a missing spec or version. `iterate_rounds` continues exactly if the record says that the update was refused. It repeats a step
after an outage, a conflict or a missing resource, and raises the rest.

An accepted update whose round the operator cancels is not sent again: all members would refill the next round at once, and undo
the cancellation.

## The training configuration of an unfinished round

Abandoning the round on a new revision would discard days of training for a changed learning rate. So `get_training_config()` returns
the unfinished round's revision. A program that then starts a new round has the wrong loader, and gets `training_config_changed`.
