# Where the manual contradicted the promises or itself

A review of 0.4.0 listed these. Each was decided from what 0.5.0 does. Where the product breaks the stronger statement, that statement stays, and the manual links
the [open bug](../bugs/bug-status.md#open-bugs). None of those had a fix that was small and certain, so the product is unchanged.

## With the promises

| Stronger statement | Weaker one | What the product does | Decision |
| --- | --- | --- | --- |
| Every version replays. | `prune`, retention and deletions remove inputs. | Only the operator's command or policy removes one. | Promise 2 has that exception. An offloaded input's single copy is an open bug. |
| All downloads reveal no more than a merge of three. | security.md lists cases above the bound. | It reveals more, up to a whole change. | The promise stays. Five cases had neither a row nor a test, and now have both. |
| The merge averages by a diagonal Fisher estimate. | The default is Kronecker importance with a fitted classifier. | `--importance diagonal` averages the hidden layers that way. | No fault: the default is [more accurate](merge-accuracy.md), and the guard bounds both by the importance-weighted mean. The objective's gaps are open bugs. |
| A replay has the same bits on any CPU. | Algorithm 2 has two signs of a buffer's zero. | A replay copies those signs from the published model, and then compares the digest. | A limit: those manifests do not record the CPU type. Later algorithms publish +0. |
| Images end within 3 points of pooled training. | accuracy.md gives 6 points and more. | It misses the target. | Listed as a missed target, no longer as a limit. |
| Confirmed data is never lost. | Recoveries and the archive can lose some. | It loses data when all copies are lost, and in a few other cases. | A limit where no copy remains. The cases with a surviving copy or a false report are open bugs. |
| No round stalls for ever. | A round below its quorum waits without a timeout. | It waits, names the missing members and raises an alert. | No fault: promise 4 requires it, and promise 6 covers rounds with a quorum. |
| A round publishes one model. | A rollback's manifest can name the previous version's round. | A rollback merges nothing, and has `restores_version`. | guarantees.md now says that it is no round. |

## Between pages

| One page | Another | What the product does | Decision |
| --- | --- | --- | --- |
| Version numbers never recur. | They can after a restore. | They recur only if every record of them is lost and the clock is behind. | A [limit](../bugs/outdated-logs-look-current.md#what-remains), which security.md now names. |
| Deletions cannot be undone. | `--undo-revocations` brings the data back. | It needs an earlier backup with its chunks. | deletion.md says so. |
| Five hosts hold three replicas. | Two in a grown or upgraded cluster. | The count is stored at the creation. | The guide now has the rule of zones.md. Promise 1 needs two. |
| No version predicts a retired class. | A cosine head can. | It can with signed features, or for an unknown input. | Open bugs, which both pages link. |
| Units match in any stored order. | Not always. | A quarter of one seed's predictions change. | An open bug. The changelog links the exceptions. |
| A removal never leaves a round short of its quorum. | An alert says that removals have. | The removal is refused or lowers the quorum, but counts a removed member's accepted upload. That upload can be rejected later. | The alert's runbook names that cause. |
| Without an intact replica, the round waits. | The upload is rejected after 30 s. | It is rejected if every node answers and the others make a quorum. | guarantees.md has both cases. |
| New features get `upgrade_incomplete`. | 8-bit changes get `unsupported_algorithm_version`. | Whatever needs a later merge algorithm gets the second code. | Codes are stable, so the guide and api.md now have both. |
| A `validation_loader` of only retired classes is refused. | It gives a warning. | It warns, and did so in 0.3.0. | The changelog was wrong. |
| A member holds 16 connections. | It holds 32. | Only parts after packet loss use 32, and through a proxy only downloads. | public-address.md has both. |
| Blinding costs 10 to 15 points. | It costs 10 to 17. | Both figures precede the blinding of columns and buffers. | Both pages now follow [the later measurement](../bugs/blinding-missed-repetitions.md). |
| An ArcFace head should omit `loss_function`. | The same page measures it with one. | With one, its rows are averaged; the benchmark scores only the embedding. | The page says when each applies. |

## The releases' names

Three releases print 0.1.0, and the manual called two of them by their commits. The fourth is 0.4.0, so the second and third are now 0.2.0 and 0.3.0, in the manual, the
changelog and the messages. The changelog's first table has the commits. The journal keeps commits, because it cites other ones too.
