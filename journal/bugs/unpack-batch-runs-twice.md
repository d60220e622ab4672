# An `unpack_batch` that modified its batch normalised it twice

**Found by.** An independent test of the PyTorch client.

**Symptom.** With a stream and `batch["image"] = normalize(batch["image"])`, version 1 scored 59% where its members had 99%.

**Cause.** An item is unpacked once to count its labels and again to use it. The first items of a round, and the first batch
of a `loss_function`, are used repeatedly too.

**Fix.** `unpack_batch` and `loss_function` get a copy. Unpacking each item once would not protect the items of a list.

**Cost.** One copy of each batch that the SDK reads. An object that holds its arrays only inside other objects is not copied.

**Test.** `test_function_that_modifies_its_batch_gives_the_update_of_a_pure_one` in tests/torch/test_member_arguments.py.
