# `curl_member.sh` failed on credentials with CR line endings

**Found by** an independent test of the clients with files as editors save them.

**Symptom.** The script retried for a minute, and reported only that curl could not load a temporary certificate file.

**Cause.** It deleted every carriage return, which joined the file into one line.

**Fix.** Each run of carriage returns and line feeds becomes one line feed.

**Test.** `test_curl_member_takes_part_in_a_round[cr]` in tests/end_to_end/test_examples.py.
