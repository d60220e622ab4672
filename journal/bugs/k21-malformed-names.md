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

**Unknown headings.** A column `city` gave the member `city`, and a column `Produkt` a permanent class. A longer list of headings
cannot end that. Requiring a heading in every file would refuse the typed lists of all releases. So the file's type decides: the first
row of a `.csv` or `.tsv` file is never a name by default. The same trial found an unmatched quote that dropped the next rows, a line
`barcode` that dropped those above it, a barcode of zeros, and a UPC-E beside its UPC-A.

**Test.** `tests/formats/test_class_list.py`, `tests/cli/test_user_files.py`,
`tests/end_to_end/test_unusual_documents.py`.
