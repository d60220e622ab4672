# A throttled store loaded a withdrawn version

**Found by.** An independent test.

**Symptom.** When 2,000 stores started together, some loaded the withdrawn version from their cache, as approved.

**Cause.** The probe took every `UnavailableError` for an outage, also ten seconds of 429.

**Fix.** The first 429, a proxy's too, or `node_overloaded` ends the probe, and the call goes on online. A node that answers that it has no
metadata quorum still counts as an outage, because no node can then state a status.

**Cost.** A store that stays throttled for the retry timeout gets `UnavailableError` instead of its cached model.

**Tests.** `test_throttled_member_waits_instead_of_loading_a_withdrawn_version` in tests/torch/test_deployed_model.py.
