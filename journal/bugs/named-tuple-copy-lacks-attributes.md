# The copy of a named tuple lacked its instance attributes

**Found by.** An independent test of [the fix for custom batch classes](custom-batch-copies.md).

**Symptom.** `unpack_batch` raised `AttributeError` for an attribute that a named tuple's `__init__` sets.

**Cause.** `_make` does not call `__init__`.

**Fix.** The instance attributes are copied too.

**Test.** `test_copy_of_a_named_tuple_has_its_instance_attributes` in tests/torch/test_member_arguments.py.
