# A member on a slow link never received the refusal of a chunk

**Found by.** An independent test.

**Symptom.** At 4 Mbit/s, a member whose round had sealed resent its chunks until its timeout, with `cluster_unreachable`.

**Cause.** The node refuses before it reads the body. aiohttp discards the rest for 10 s and closes, and the relay's socket then resets the connection. The SDK reads a response only after it has sent the body, so it saw only the failed write.

**Fix.** The listener sends any early response, and discards the body for as long as it arrives. That also serves the released SDKs. A first fix covered only refusals of up to 64 MiB; a new test then showed the same fault for a repair's file, and for the 204 of a committed upload's chunk.

**Cost.** A refused body that falls silent holds its connection for 20 s instead of 10. The SDK learns of a refusal only after it has sent the whole body, also a large model.

**Test.** `tests/api/test_transfer_limits.py::test_refusal_reaches_a_client_that_reads_only_after_its_slow_body`.
