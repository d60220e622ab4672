# `curl_member.sh` wrote a withdrawn model without a warning

**Found by** an independent test of the clients.

**Symptom.** Run again after a rollback, the script printed only "Version 1 is in model.safetensors."

**Cause.** It did not read the version's status.

**Fix.** It reads the model's header `Fedmerge-Version-Status`, and prints the SDK's warning. Like the SDK, it still writes the file.

**Cost.** None.

**Test.** `test_curl_member_warns_about_a_withdrawn_version` in tests/end_to_end/test_examples.py.
