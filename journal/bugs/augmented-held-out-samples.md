# Personalisation fitted augmented copies of its held-out samples

**Found by.** An independent test of the PyTorch client.

**Symptom.** With an augmentation and no `validation_loader`, personalisation lowered the accuracy from 66% to between 45% and 54%.

**Cause.** A hash of the inputs identified the held-out samples, and an augmented copy has another. The guard measured the training loss.

**Fix.** The held-out selection is read twice. If its inputs differ, the fine-tuning trials omit it by index, or repeat the other
samples of a single read if the loader has no indices. The classifier's fit then holds out a part of its own single pass.

**Cost.** One more selection of 2,048 samples, and two with an augmentation. A stream keeps 4,096 samples in memory.

**Open.** Nothing identifies the augmented copies of a sample within one pass, as in an endless stream over a small data set.
Fitting nothing there would also end personalisation for streams of new samples, which look the same.

**Test.** `test_augmented_copies_of_held_out_samples_are_not_fitted` in tests/torch/test_personalization.py.
