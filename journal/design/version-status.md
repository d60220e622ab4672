# Version status

**Problem.** A version that fell from 65% to 29% raised no alert, the next round trained from it, and `verify` accepted it
after its rollback. The only signal was the share of members that beat their own model, which needs no earlier version.

## The test

| Option | Result |
| --- | --- |
| Mean score against the previous version's mean (reasoned) | One liar or one absent member with easy data moves it. Each member is compared with itself instead. |
| Majority of "worse" votes (reasoned) | Five coin flips withdraw every second unchanged version. |
| Median change against the last approved version (reasoned) | A loss of 1% per version is approved for ever, because the reference follows it down. |
| Approve only gains (reasoned) | On a plateau only record scores are approved, so production gets stale. |
| Median change plus the reference's own loss, with an undecided band | Chosen. The stored loss is at most 5%, so noise cannot accumulate into a withdrawal. |

The standard error needs the reports' spread, for skewed members, and a binomial floor, because five reports can agree by
chance. My first version let two liars widen the spread until a real fall was "not significant". A cap fixes that, but a low
cap lets two liars and one unlucky member withdraw a good version. Five reports, two of them false, tuning seed 0
(0.12: seed 1), `python -m benchmarks.version_status`:

| Cap on the spread | 65 to 29 withdrawn, 1,000 samples | The same, 50 samples | Unchanged model withdrawn, 50 samples |
| --- | --- | --- | --- |
| None | 57% | 29% | 0.0% |
| 0.12 | 99.9% | 94% | 9.3% |
| 0.16 | 100% | 86% | 3.3% |
| 0.2 (chosen) | 97% | 70% | 0.9% |

A missed withdrawal is still not approved, while a false one costs a round. The plain binomial variance is zero for a score of
0 or 1, so five members with one sample each withdrew a version; the proportions are now smoothed.

## Privacy

A status that follows the reports leaks each one that flips it, and a member could replace its own report to find the margin.
So there is one verdict per model, at a count that depends on no score. With three reports, resisting one liar means that no
single other report can outvote a member, so an outvoted member learns both. I found no rule with both properties. We accept
that for federations of three, since the alternative is no protection there at all.

## What the next round trains from

| Option (reasoned) | Verdict |
| --- | --- |
| Only label the version | Members that ask for the latest version, those of 0.1.0 too, keep training from it. |
| Point "latest" back | Breaks promise 3, and the clients' chain check. |
| Restore the model, but keep the round open | Saves one of the week's four rounds, but one round number would publish two models. |
| The existing rollback, in the verdict's transaction | Chosen. Bases, carried inputs, replay and the weekly limit already handle it. |

The statuses are in the federation's record, which every request reads anyway, so a download costs no further read.

On a three-node cluster (`tests/end_to_end/test_withdrawal.py`), five members with 100 held-out samples each approved versions
of 38.7, 56.6, 59.8, 61.3 and 62.2%. A label mistake common to all members then gave 23.4%, which was withdrawn and undone.
