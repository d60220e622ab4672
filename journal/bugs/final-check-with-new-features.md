# The scenario with this release's features, the upgrade, and the README

All runs shared 32 cores at a load of 100 to 300, so they give no times. Commit 5ecd0612 is the frozen product. One later fix changes only
cosine heads with retired classes.

## The scenario

It now draws heads with a catalog, 8-bit changes, reference inputs, zones, retention and the archive. Each month has 16 merges.

| Seed | Commit | Main features | Result |
| --- | --- | --- | --- |
| 60004 | 5ecd0612 | Diagonal importance, retention, a restore from the archive; 54 quantised updates | No violation |
| 60011 | 5ecd0612 | A cosine head, a reference file; 62 quantised updates, 49 downloads of a model change | No violation |
| 60024 | 5ecd0612 | ArcFace, adapters, zones, retention, two restores from the archive | One violation, the last row below |
| 60007, 60009, 60015 | Near e6a9cdf8 | Cosine heads, retention; zones or the archive | Only the false alarm about an audit page |
| 60020 | Near e6a9cdf8 | ArcFace, zones, retention | That alarm, retired classes and a poor refit. It was not completed again; its merges were repeated offline. |

| Find | State |
| --- | --- |
| Versions of a cosine head with few classes had 0 to 58%, and predicted retired classes. | [Fixed](cosine-rows-of-few-classes.md), except for rare inputs and frozen heads. |
| In seed 60020, the round that added four classes left one old class at 0% in the version, and that class and another at 2% in the refitted model. That had 67% against its base's 84%, and was deployed. | [It did not recur with algorithm 5](absent-classes-leave-margin-unused.md). The network has no normalisation layer, and gives up to 3% of the samples no features at all. The cause was not traced. |
| A round waited for the weekly limit after three exchanges, and an input was blinded without a rollback. | False alarms. A restore from the archive counts one lost round and may repeat a merge, as the manual says. The checker now knows both. |
| An object outlasted the deleted federation. | A false alarm. It was a page of the audit log, which the scenario now identifies by its record. |
| The operator cancelled a round, and then restored the cluster from the archive. `evidence verify` calls that round's upload `lost`, although it was rejected with `round_cancelled`. | Open. It accuses nobody, and the evidence had no signed rejection. The checker still reports it. |

## The upgrade

`python -m tests.upgrade` passed on 5ecd0612: five nodes and eight members of 0314fa8, 36 merges of algorithm 3 and 52 of algorithm 4, and 360 receipts.
All 88 merges replayed on the cluster, and two members resumed from a checkpoint of the earlier SDK. A run before the freeze also passed.

`tests/stored_data` passed on the archives of b3f9f77, e9feae8 and 0314fa8, and on the new ones of algorithm 4. Those are 1.8 MB and include 44 offline merges.
105 synthetic rounds have golden digests. All 44 merges and four of those rounds have the same digests on an older instruction set.

## The README

`make demo` passed in a fresh clone of 5ecd0612: 82.4% after four rounds, against 70.0% for FedAvg. The quick start's code blocks ran unchanged against
a wheel of that commit in a new environment, with four members for three rounds, and `load_version(personalize=True)` loaded version 2.
