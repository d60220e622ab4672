# Alerts, metrics, webhooks and the dashboard

All timings are from one 32-core machine that other jobs kept at a load average of 30 to 70. An option without
numbers was rejected by reasoning and not built.

## Where an alert is evaluated

Alerts must be visible without Prometheus, and with it. PromQL rules plus a Python copy would hold each threshold
twice, and the gain share's rule needs a history by version, which would take a `version` label that grows
forever. So the conditions are pure functions of one report (`node/monitoring/alerts.py`), exported as
`fedmerge_alert`, and the Prometheus rules only add `for`. Four rules that need an outside observer or a clock
exist only in PromQL.

The cost: thresholds are constants, and the CLI shows a condition with no waiting period. An operator who needs
other thresholds writes rules on the raw gauges.

Every node exports the cluster's state, not only the coordinator, so the series survive the failures that they
report. Checked once with Debian's Prometheus 2.42 and the unchanged files in `deploy/prometheus/`: `promtool check
config` and `check metrics` passed, three targets were up, and with a delayed round and one node killed, exactly
`FedmergeRoundDelayed`, `FedmergeNodeUnreachable` and `FedmergeScrapeFailing` fired, once each. The other eleven
rules evaluated without errors but were not made to fire there.

**The gain share.** "Below 50%" alone is wrong: from independent starts the first version helped 3% of 60 members
and 23% of 1,000, and the second 98% and 99.6%. The alert would fire on every healthy new federation. So a low share
fires only if it has stopped rising. A decrease is measured from the best of three earlier versions, because steps
of 4 points never trip a comparison with the previous one. A version counts with half as many reports as its
predecessor; half of all members would silence the alert where few members report.

**The disk.** A disk fills in steps of one round, so a fraction or `predict_linear` is too late on a small one. The
alert counts the rounds that still fit. My first estimate was 6 bytes per parameter, on the guess that Kronecker
factors are never larger than a bfloat16 Fisher. For the demo's small network it gave 180 kB per update against
237 kB stored. The estimate now takes the update schema at the largest rank. That gives 496 kB there, twice too
much, which errs toward an early alert; for wide layers the factors are a small part of an update.

**The merge.** A retry's progress report overwrote the previous error, so a merge that always fails near its end
would have looked healthy most of the time. The error now stays until the seal ends.

**The certificate.** The expiry is read at start and sent in heartbeats. Reading the file at each scrape would
resolve the alert after a renewal while the process still served the old certificate.

## The metrics token

| Option | Why not |
| --- | --- |
| None | The metrics hold mean scores, which members must not see, and members reach the same port. |
| The operator's token | Prometheus could then download every update. |
| A token in the metadata store | Scrapes would fail exactly when the store does. |
| A second port or a new field in `node.toml` | One more thing to provision and rotate. |

Chosen: an HMAC of the operator token's hash, which both the operator and every node can compute. It cannot be
revoked separately; rotating the operator's token replaces it.

## Webhook delivery

The event bus calls observers after a commit, at most once, so a coordinator that dies between the publication and
the observer would lose the event. Deriving events from the state works for versions but not for rejections, which
have no stable order. Chosen: an outbox record in the transaction that causes the event, and one position per
webhook. That adds one write to rejections and publications and none to accepted uploads. `round_delayed` had no
transaction; it now has one with a marker, so a new coordinator does not repeat it.

Two faults found by reading the first version:

- A member can cause any number of rejections. The outbox key of a rejection is (federation, member, round, code),
  so repeats overwrite each other while a receiver is down.
- Positions are store revisions, and `cluster restore` starts new, lower ones. A restored webhook would have skipped
  every later event without an error. A position above the record's own revision is now treated as the start.

## The dashboard

Server-rendered pages would need a cookie, and so CSRF protection and a session store. Static modules that poll
`/v1/overview` with the bearer token need neither. Trusted Types with no policy make the browser itself refuse HTML
parsing of strings, which a test confirms. Three line charts did not justify vendoring a plotting library.

What the screenshots changed:

- The version table said "Unaligned" for every round after the first, which reads as a fault. It now shows
  alignment's gain, or "No change".
- Shares had no decimal, which would show 99.6% of 1,000 members as 100%.
- The quorum's tick had no label; the member columns now follow the longest name; on a phone the rejection reason
  was cut off and is now stacked.

At 1,000 members the page draws one cell per member and names those without an upload. One full render takes 23 to
37 ms in Chromium.

**Polling cost.** The overview recomputed replica health from every object record. Reusing the result while the
records and the live nodes are unchanged gave, at about 3,900 objects, in alternating runs of 20 requests:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Recomputed, median ms | 58 | 69 | 88 |
| Reused, median ms | 53 | 27 | 33 |

It gains nothing during an upload burst, when the records change. The rest is still linear in the stored objects and
the reported scores; a year of unpruned rounds at 1,000 members was not measured.

## Refreshing without losing the reader

Replacing a changed section lost the keyboard focus, and needed code to restore scroll offsets. Restoring the focus in the same
way would still interrupt a held key. The page now patches only the nodes that differ, which keeps focus, offsets and selections.

Polling on animation frames stopped in a hidden tab, exactly where the title's alert count is read, so it uses a timer. A short
request timeout would report a hung node sooner, but would also abort the request that says, after etcd's 6 s timeout, that the
quorum is lost. So the page warns after 3 s and keeps waiting.

The browser tests once skipped certificate verification for one key. They now import the cluster's CA into a new profile, as
the manual tells the operator to.

## A test that seemed to fail under load

The selection test typed `0` into the list of federations, to choose the one named `0`. The other had a random hexadecimal name.
With that name forced to start with `0` the test timed out, and with `1` it passed: the key selects the other option in one
run of 16. Load was a wrong guess. The test now selects by the whole name.
