# Retention blocked a continued round

**Found by.** An independent test.

**Symptom.** Each `start_round` raised `version_removed` for the version before its base.

**Cause.** That model only gives momentum, but its download was required.

**Fix.** A removed one is skipped.

**Cost.** None.

**Tests.** `test_continued_round_needs_no_version_before_its_base` in tests/torch/test_member_lifecycle.py.
