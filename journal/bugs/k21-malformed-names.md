# Malformed files gave permanent classes and members

**Found by** earlier trials and the project's records.

**Symptom.** `#N/A`, `sep=` and barcodes without their zeros became classes. A spec's decomposed name could never be
uploaded. Each cell of a small table became a member.

**Cause.** Lines were taken literally, a spec's names were not normalised, and a table was recognised only if it was
full and taller than wide.

**Fix.** `formats/class_list.py` refuses a line that differs in form. `create_federation` converts a spec's names to
NFC, and a node refuses other ones. A members file with several columns needs a header.

**Cost.** A typed list with several names on each of several lines is refused as a table, unless they differ only in a
final number. A title above class names that are free text cannot be told from a name.

**Test.** `tests/formats/test_class_list.py`, `tests/cli/test_user_files.py`,
`tests/end_to_end/test_unusual_documents.py`.
