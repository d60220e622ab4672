# Ordinary S3 servers were refused

**Found by** an independent test, and a reading of the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A server with a company's CA failed verification, although the system trusted it. | botocore has its own list of CAs. | Without `AWS_CA_BUNDLE` or `REQUESTS_CA_BUNDLE`, the system's file applies. |
| A server without versioning was "not accessible". | It answers `GetBucketVersioning` with 501. | That means no versioning. Any other error still refuses. |
| An answer that is not XML, or a TLS error within a body, was an internal error. | Neither is a `BotoCoreError`. | Both are errors of the archive. |

**Tests.** `tests/archive/test_s3_servers.py`. The TLS error within a body has none.
