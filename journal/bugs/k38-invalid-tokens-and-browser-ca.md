# K38: changing tokens had no rate limit, and the imported CA was valid for any site

**Found by.** The project's records.

**Symptom.** Each new invalid token got a full bucket and a metadata read. Whoever held `ca.pem` could impersonate any
site to the operator's browser.

**Cause.** Buckets were keyed only by the token's hash. The CA has no name constraints.

**Fix.** Failed token checks also charge a bucket of the address. While it is empty, checks of unknown tokens run
together twice a second, and a failure gets 429. A refusal without a check was rejected: one caller could lock out all
members behind its address. Provisioning writes `dashboard-ca.crt`, with the CA's key and name constraints for the
nodes' addresses. Constraints on the CA itself would forbid `add-node`.

**Cost.** The operator imports the file again after adding a node. On a limited address, a valid token's first request
waits up to 0.5 s.

**Test.** `test_changing_invalid_tokens_are_limited_and_valid_ones_of_that_address_are_not` in
`tests/api/test_rate_limits.py`; `tests/monitoring/test_dashboard_ca.py`, in Chromium only.
