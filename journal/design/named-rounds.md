# Which round an operator action means

## Problem

In a trial of release 0.1.0, `round cancel` was typed while round 2 was sealed. The merge published before the
command read the status, so it cancelled round 3 and spent one of the week's exchanges. Each HTTP request already
named its round; the client chose the wrong number.

## Options

| Option | Result |
| --- | --- |
| Require `--round` on change, reject, cancel and rollback | Built first. It removes the fault, and breaks every script and runbook of 0.1.0 that uses one of the four. |
| Ask for confirmation | Scripts have no terminal. |
| Refuse any unnumbered action just after a publication | Refuses a rollback exactly when it is needed. |
| Bind to the current round, and refuse only an ambiguous cancellation | Chosen. |

What each action costs if it reaches the next round instead:

| Action | Cost |
| --- | --- |
| Change | A second change undoes it. |
| Reject | `upload_not_found`, unless the member has already uploaded again; then it sends another update. |
| Rollback | It names its version, so it publishes the intended model. It ends the new round, as any rollback after that publication would. |
| Cancel | The unwanted version stays, an exchange is spent, and the command reports success. |

## Choice

A cancellation without a number is refused for five minutes after the previous round published, by the cluster clock.
[A later fix](../bugs/k29-action-reaches-next-round.md) also protects a new round's uploads. The five minutes are an estimate of the time between
reading a status and running a command, not a measurement. `--round` is exact at any time.
