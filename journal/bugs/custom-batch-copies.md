# Copying a batch failed for some batch classes

**Found by.** An independent test of [the fix that introduced the copy](unpack-batch-runs-twice.md).

**Symptom.** With `unpack_batch` or `loss_function`, a batch with a delegating `__getattr__` raised `RecursionError` or
`KeyError`, and a named tuple with its own `__new__` raised `TypeError`. In the copy of a dictionary that is its own
`__dict__`, a changed item left the attribute unchanged, so the update had wrong inputs.

**Cause.** `copy.copy` and `tree_map` call methods that these classes override.

**Fix.** If `copy.copy` fails, the attributes are set on a new instance. A named tuple is built with `_make`, and the copy of
such a dictionary is its own `__dict__` too.

**Test.** `test_batch_with_custom_construction_or_attribute_access_is_copied` in tests/torch/test_member_arguments.py.
