# Personalisation fitted augmented copies of its held-out samples

**Found by.** An independent test of the PyTorch client.

**Symptom.** With an augmentation and no `validation_loader`, personalisation lowered the accuracy from 66% to between 45% and 54%.

**Cause.** A hash of the inputs identified the held-out samples, and an augmented copy has another. The guard measured the training loss.

**Fix.** The held-out selection is read twice. If its inputs differ, the fine-tuning trials omit it by index, or repeat the other
samples of a single read if the loader has no indices. The classifier's fit then holds out a part of its own single pass.

**Cost.** One more selection of 2,048 samples, and two with an augmentation. A stream keeps 4,096 samples in memory.

**Copies within one pass** have neither an index nor a hash in common: a stream that repeats, or stored augmentations.

| Option | Result |
| --- | --- |
| Refuse an augmenting stream without a `validation_loader`, or fit nothing | Ends personalisation for streams of new samples, and misses stored copies. |
| Hold out the samples within 0.55 of a class's upper-quartile distance together, in the version's features | With 8 copies at a tenth and a third of that distance, 47% to 54% rose to the version's own 67% to 71% (two seeds). A poor version of 22% still reached 32%, against 32% to 36%. But in two dimensions, distinct samples counted as copies, and a useful fine-tuning was discarded. |
| The same, only if the distances have a gap below that radius (chosen) | Samples without copies are split as before. |

Copies that are over half as far apart as distinct samples still overfit (44% to 48%). No distance tells them from new samples.

**Test.** `test_augmented_copies_of_held_out_samples_are_not_fitted` and
`test_stored_near_copies_of_held_out_samples_are_not_fitted` in tests/torch/test_personalization.py.
