# Attachments could publish other systems' secrets

**Found by** a reading of the code.

**Symptom.** An attachment with `token = "..."` of another system reached all members.

**Cause.** To accept tokenizers' settings and scripts, the check had been narrowed to 64 hexadecimal digits.

**Fix.** It refuses a quoted literal for `token`, and a long literal with a digit, or a Hugging Face token, for any name that ends in token, secret, password or an API or access key.
Expressions and bracketed special tokens pass. A secret under another name is still not recognised.

**Tests.** The cases `other.toml`, `hub.env` and `s3.json` in `tests/end_to_end/test_training_config.py`; the first is the one that had been removed.
