# A late update without its base undid training

**Found by** an independent test.

**Symptom.** If no node could read a late update's base, the version moved back toward that base. Only an audit entry said so.

**Cause.** The merge read the input as θ + (w - θ) / (1 + a)², a rule for independent starts. For any other input, w - θ contains the newer rounds' change with a negative sign.

**Fix.** `merge/outliers/missing_bases.py` gives such an input the weight factor 2⁻²⁰, and its member gets the discount with a message. If no input has a larger factor, the step is 2⁻¹⁰.
The request shows whether a version had a model, except for version 0 of a local merge. There an aligned cosine with θ above 0.9 decides, which also covers members that share
pretrained weights without an initial model. An input whose averaged matrices equal the base's undoes nothing, and keeps its weight.

A rejection would reopen a round that has its quorum.

**Cost.** That update's training is not merged, although its class statistics still describe its exclusive classes. Such a round streams the inputs' matrices once more.

**Tests.** `tests/known_issues/test_lost_data.py::test_late_update_whose_base_is_unreadable_is_rejected_or_undoes_no_round`, `tests/merge/averaging/test_late_inputs.py`, and on a cluster
`tests/end_to_end/test_absent_members.py::test_round_publishes_without_an_unreadable_old_base`.
