# Old updates changed a tensor that all inputs share

**Found by.** An independent test of the merge.

**Symptom.** A carried update changed such a tensor by 21%, and one from independent starts cost 10 points in every round.

**Cause.** Algorithm 3 carries nothing, so both original cases passed. But it still rebased a late input's copy of a shared tensor, and a
repeated merge added noise to it. It also merged a late input from an independent start as it was: on the demo's data, one, two
and four of them beside five current inputs cost up to 13, 15 and 22 points (three seeds).

**Fix.** Neither applies to a tensor that is identical in all aligned inputs. If all inputs are late and hold their old base's tensor,
the newer base's is published. An input without its own base counts with 1 / (1 + age)² of its distance from the round's base,
which cost at most 2 points in the same merges; 1 / (1 + age) cost up to 5.

**Cost.** One comparison per tensor in such rounds.

**Test.** `tests/merge/averaging/test_late_inputs.py`, and `tests/end_to_end/test_absent_members.py` for carrying.
