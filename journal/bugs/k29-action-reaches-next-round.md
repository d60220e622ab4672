# A cancellation or rollback without a round number rejected the next round's uploads

**Found in** the project's own records ([named-rounds.md](../design/named-rounds.md)).

**Symptom.** The round that the operator meant ended, and the next one accepted an upload. `round cancel` or `rollback`
without `--round` then deleted that upload. So did a command that was typed again after a lost response.

**Cause.** The check for ambiguity covered only a cancellation after a publication, and an upload switched it off.

**Fix.** Without a number, both commands refuse a round that opened less than five minutes ago and has accepted uploads,
however the previous round ended. A cancellation is also refused for five minutes after any publication. Later, the
command means the current round, as documented: nothing else tells which round the operator saw.

**Cost.** A script that ends such a round must pass its number.

**Test.** `test_action_applies_only_to_the_current_round` in `tests/cli/test_named_rounds.py`.
