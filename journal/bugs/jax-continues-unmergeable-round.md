# A JAX member continued a round whose base was refused

**Found by.** An independent test.

**Symptom.** After a rollback that kept its base, `finish_round` raised `base_version_too_old`.

**Cause.** The shared check assumed a move onto the latest version, which only PyTorch members made.

**Fix.** JAX members make the same move. A saved update whose base a rollback publishes again gets the new number.

**Cost.** A late JAX member downloads the latest version, and estimates its importance twice.

**Tests.** `test_round_from_before_a_rollback_is_moved_onto_it` in tests/jax/checks.py;
`test_saved_update_follows_a_rollback_to_its_base` in tests/torch/test_member_lifecycle.py.
