# Finds at 47b5d140

**Found by** two independent tests of the last fixes. All eight are fixed, and [bug-status.md](bug-status.md) lists their files.

## Leads, from reading only

- A commit that only deletes keys does not advance the mark.
- Draining an unread body has no limit of size or total time.
