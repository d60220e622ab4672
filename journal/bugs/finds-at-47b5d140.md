# Finds at 47b5d140

**Found by** two independent tests of the last fixes. Seven are fixed, and [bug-status.md](bug-status.md) lists their files. [Weight decay in 16 bits](16-bit-decay-counts-as-change.md) is open.

## Leads, from reading only

- A commit that only deletes keys does not advance the mark.
- Draining an unread body has no limit of size or total time.
