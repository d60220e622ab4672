# K85: the units of a second output were permuted

**Found by.** An independent test of the PyTorch connector of e9feae8.

**Symptom.** A model's second head became a permutation group, so the merge could reorder its logits. The same held for
features that are returned only in training mode, and for channels that a training-only head flattens.

**Cause.** `derive_spec` traced and proved only the first output, in eval mode. Tensors outside that pass froze only
units of exactly their own width.

**Fix.** The trace and the proof cover every tensor in the output: in containers, dataclasses and attributes, and
integer ones too. A second trace runs in training mode. If it has other outputs or reaches other tensors, its
constraints count too, and the units of those tensors are frozen. A pass that differs only by noise is ignored, because
`torch.randn(shape)` would freeze every unit that it touches. A training pass that raises, for lack of targets, leaves
only the rule of equal widths.

**Cost.** Two more forward passes in `derive_spec`. Returned features are no longer aligned.

**Test.** `test_units_of_a_second_output_keep_their_order` and the three tests after it in
tests/torch/test_derive_spec.py.
