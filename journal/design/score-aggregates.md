# The share of members that gain

**Problem.** Members read a live share and a report count, so two polls gave the report between them. A replaced report
showed in the same way, and with three reports a member that subtracted its own often saw both others.

| Option (reasoned) | Verdict |
| --- | --- |
| Update the share after every third report | A member replaces its own report to complete a batch, and unanimous batches still show. |
| Add noise | Fresh noise averages out over polls, and fixed noise needs a stored value anyway. |
| Show members nothing | Safe, but members use the figure to judge the alliance. |
| One stored share per model | Chosen. There is no second value to subtract. |

One value still reveals everyone if the reports are unanimous, or unanimous but for the reader's. So the count of gains
is clamped to [2, n - 2]. `tests/api/test_member_privacy.py` enumerates all outcomes for 5 to 9 reports and finds both
outcomes possible for every other member in every view. With three or four reports the clamp leaves no information, so
members get no share. A rollback repeats a model, and gets none either.

The share is stored by the first read after it is due, not by the publication. That keeps it out of the publishing
transaction, and covers versions that 0.1.0 published.
