# K32: differences of downloads revealed a member

**Found by** earlier trials with a member's own credentials.

**Symptom.** Mean steps gave an absent or carried member's change to 4-7%, and showed which classes a member stocks. A row that
one member held was published bit for bit. Flower published one node's weights if only its reply was accepted.

**Cause.** Two published sums had the same terms except one, a mean step's mask followed the number of a row's holders, and the
Flower strategy had no least quorum.

**Fix.** Algorithm 3 had [already fixed it](../design/cross-version-privacy.md): it carries no update, masks no row, and adds secret noise
to rare rows and repeated merges. A Flower round needs three accepted updates. All five cases now pass on a cluster. Differencing a
withdrawn round gives a relative error of 1.04, every row has a step, and the biases name 1 of an absent member's 9 exclusive classes.
A test of the same kind found that [a discount could expose a change](discount-exposes-change.md).

**Cost.** [docs/operator/security.md](../../docs/operator/security.md#one-merge-per-update) has the accuracy that the noise costs, and what remains visible.

**Tests.** `tests/end_to_end/test_differencing.py`, `tests/merge/test_blinding.py`, `tests/rounds/test_disclosure.py`,
`test_classifier_row_that_an_input_lacks_counts_as_unchanged` in `tests/merge/test_mean_step.py`, and
`test_round_with_fewer_than_three_accepted_updates_keeps_the_model` in `tests/flower/test_strategy.py`.
