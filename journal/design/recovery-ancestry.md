# A recovery proves its ancestry

**Problem.** Sources were ordered by (epoch, revision), and each recovery takes its epoch from the clock. So the logs of any recovery outranked every
later state of the history that it had left: the right backup after a wrong one, or the archive after a trial restore. Any original log also counted
as proof, whatever history it belonged to. Four independent scripts got `is_complete` with versions lost and a removed member's token valid.

No two designs were timed. The options were compared on those scripts and on simulated histories.

## What an epoch records

| Option | Result |
| --- | --- |
| Nothing; compare the audit entries and versions | Uploads and reports have no audit entry, and history pages remove entries. It remains the fallback for states of releases up to 0.4.0. |
| The parent's revision | An idle cluster renews its lease, which the logs do not write. So a backup of the same state has a higher revision, and would count as diverged. |
| That, and "a complete recovery covers its whole parent epoch" | A false `is_complete` from an outdated disk image would then overwrite the archive. It applies to logs only: a commit in one log is unconfirmed. |
| That, and "covers what precedes the recovery's time" | It depends on two clocks, and has the same fault. |
| **The parent's revision and a digest of its content** | Chosen. It costs about 130 bytes per recovery in the record `epoch`. |

## Diverged sources

| Option | Result |
| --- | --- |
| Prefer the explicit source | A backup that is passed by habit would discard months of a real cluster's logs. |
| Prefer the source with the later time | A trial restore is later than the archive's last change. |
| **Refuse, and let `--continue-from` select** | Chosen. The result is never complete, and the discarded logs cannot end its suspension. |

The logs of a trial restore continue an archive that has not changed since. Taking them without proof was tried first, but the next `configure` would then apply the
trial's deletions to the archive. So an incomplete recovery between an archive and the logs counts as a divergence. A real cluster archives its own epoch.

An epoch also lists the epochs that the operator has abandoned, so that a node that was down during that decision causes no second refusal. A backup or
an archive is never dropped for that reason. A forced quorum after which no node has started has confirmed nothing, so it is repeated from later logs.

## Proof

A log counts if it is in the selected state's epoch, or if that state shows that its node has not started in this epoch. Nothing is proven if

- no log is in that epoch, because other machines can have served under the same names;
- a node has a release without a log, which confirms commits that no log has;
- the backup or the archive has a command or a version that every log lacks;
- the archive that the state names has later changes, although the command was not given it.

A survivor's etcd is exempt from the third rule: after a crash under load it is often ahead by an unconfirmed commit.

## Not done

The logs of a trial restore from a backup continue that backup, exactly as a real restore's do. Passing the same file again takes those logs.

An outdated image of a disk still looks current to a recovery that has no later backup, and reaches no later archive. Nothing on it shows its age.
