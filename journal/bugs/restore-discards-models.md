# A restore discarded intact models, and made lost ones unrepairable

**Found by.** Independent tests, and a reading of the code.

**Symptom.** A lost side output rolled the federation back. A removed version whose object was shared made every restore fail. Lost versions were not listed, and members' copies were refused.

**Cause.** The recovery required all objects of a version, ignored removals, and deleted the records of lost objects.

**Fix.** It requires the chunks of the model, skips removed versions, and marks lost objects instead ([design](../design/required-objects.md)). A repair recreates a record that an earlier release deleted. A rollback to a lost model is refused.

**Cost.** The nodes keep searching for the lost chunks, and a warning names the versions, until a repair, a prune or retention.

**Tests.** tests/recovery/test_lost_files.py.
