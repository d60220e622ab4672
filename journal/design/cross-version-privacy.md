# Privacy across versions

**Problem.** Each version was a mixture of at least three members, but differences of versions were not. Against
algorithm 2, a member with only its own credentials computed:

| From | Result |
| --- | --- |
| The mean steps of a withdrawn round and of its repetition | The change of the member that missed the repetition, to 7% |
| Model minus mean step, in two rounds | A carried member's change, to 4% |
| The rows that two mean steps masked | 49 classes of one member |
| A row that one update held | That row, bit for bit |
| The biases that rose while a member was absent | 8 of its 9 exclusive classes |

All five compare two sums that have the same terms with the same weights, except one. The masks of algorithm 2 made that
worse, because a mask depends on the number of holders. So a change now enters one sum over all inputs of its round,
and secret noise stands in where that sum has fewer than three new terms.

## Carried updates and subsets

Carrying is gone, from the cluster too: the records of last updates, and the special cases of `prune`, `erase` and
`member remove`. The classifier keeps absent classes through the base instead. The mean step has no subset and no mask.

A row that an update lacks counts as unchanged. `benchmarks.catalog --importance diagonal --stocked-fraction 0.2`, with
all label orders together, gives 93.3 in round 4 with either rule. The first attempt missed two cases: without a base
there is no unchanged row, and alignment permuted the base's rows with the member's.

With 16 `Member`s, the biases now name 0 of 9 exclusive classes. The best of 16 rankings of the rows of the model and the
refitted classifier named 2, and the best of 8 on a plain mean of the weights named 1.

## The bound

The *recovered share* of a change is 1 minus its relative squared residual after the best linear combination of all
that a member holds. For independent changes of equal norm, a merge of three gives 1/2, and 16/17 with size weights
of 4 to 1.

**No choice of shares keeps that bound.** With r independent sums of m unknown changes, the recovered shares are the
diagonal of a projection of rank r, so the largest is at least r / m. A round of four has m = 3. A repetition that lacks
one of the three is independent of the first sum, whatever its weights, which gives at least 2/3; a third such sum gives 1.
Promise 6 forbids waiting for the absent member. So the server must refuse repeated changes, or publish something other
than their weighted sum.

**Nor does any noise for a round of three.** Its first merge is at the bound, and any further observation of one of
its changes exceeds it. It gets the allowance of a round of four, at most 0.625.

## Repeated merges

| Option | Assessment |
| --- | --- |
| Secret factors of 0.4 to 1.6 on the shares (the first design) | 0.91 with 4 inputs and 0.37 with 16; with 4, a second repetition gives 1.00. It cost every repetition up to 1.5 points. |
| Keep the input set, by merging the absent member's undone update | A round is usually undone because of one update. If its member corrects the rate, the two merges differ by a multiple of its change. It also fails for a joining member and after a `prune`. |
| Refuse a repeated change | It discards days of training, and there is no threshold: a new seed gave cosines of 0.4 to 0.8 with the first change, and still a recovered share of up to 0.64. `Member` cannot reseed the user's sampler. |
| No mean step in the repetition | With equal importance, the two models differ by the same change. |
| Noise of a fixed variance | It needs about 4 to cover a small round, and cost 3 to 23 points with 8 inputs, by its kind, even when new seeds had done the job for free. |
| **Noise of the variance that a simulated fit requires** | Chosen. It was 0 in all 96 draws of 4 to 12 inputs with the same members, and with new seeds in all 56 of 8 or 12. At a twentieth of the learning rate, new seeds alone did not always suffice. |

The coordinator samples 4,096 elements of up to six tensors from each new and replaced input, and fits every change as
every member could. The noise is added to each input, not to the result: the model minus the mean step would cancel a
common term. Without unequal weights, an absent member's recovered share is 1 - 1 / (1 + 1 / (K - 2) + Σ 1 / σ²), so the
variances must grow with each repetition. The first keeps a margin for the second. Later ones may lower a residual by 3%,
which limits the variance and lets the share pass the bound slowly.

`experiments/cross-version-privacy/compare_designs.py` compared the kinds of noise at that variance, on 8 members of
`catalog-small` that repeat round 3 or round 1 exactly (means of 3 draws of the absent member). A fit has its own
coefficients per tensor or per row, or sees only the layer's main input directions.

| Noise | Tensor | Row | Inputs | Accuracy, round 3 | Round 1 |
| --- | --- | --- | --- | --- | --- |
| The bound: a plain mean of three of them | 0.65 | 0.67 | 0.71 | | |
| None | 1.00 | 1.00 | 1.00 | 87.8 | 54.4 |
| A factor of 0.4 to 1.6 per input | 0.76 | 0.79 | 0.80 | 87.3 | 48.8 |
| A factor per row | 0.53 | 0.69 | 0.62 | 86.3 | 53.2 |
| A factor per element | 0.54 | 0.59 | 0.68 | 87.2 | 53.4 |
| With the change's row and column covariance | 0.53 | 0.59 | 0.62 | 84.4 | 46.3 |
| **Isotropic within each row** (a later run, in which none gave 88.0) | 0.54 | 0.59 | 0.68 | 87.5 | 52.9 |

The wrong guess was that the noise must have the change's covariance, or a spectral filter would remove it. A fit per
band of singular vectors gained only 0.02 to 0.04 against isotropic noise, and the structured noise cost five times as much.
On a 2048 x 2048 layer of 45 inputs, finding the rows takes 0.02 core-seconds, and noise in all of them 1.8.

## Rows that fewer than three inputs changed

Leaving such a layer unmerged is simpler, but costs more than noise (below), and would erase exclusive products from a
classifier. For a classifier, noise as large as the change does some of that too. With `benchmarks.catalog --importance
diagonal --stocked-fraction 0.1 --orders own`:

| Variance | Recovered share | Round 3 | Round 4 | Its classes of one member | Classes added in round 4 |
| --- | --- | --- | --- | --- | --- |
| 0 | 1 | 92.6 | 96.2 | 94.6 | 46.6 |
| **1/16** | 0.94 | 92.6 | 96.2 | 94.6 | 44.7 |
| 1 | 0.5 | 85.8 | 92.3 | not run | 29.7 |

With catalog-sized classifiers and weight decay, every input changes every row, and none gets noise. A rule on the rows'
norms would catch that, but needs a pass over all inputs and adds noise to ordinary rounds; it was not built.

## Accuracy

`accuracy_cost.py` in the same directory gives the balanced accuracy of one version, and that on the classes that one
input stocks, without and with the noise (means of 3 draws). Round 1 has subsets of 45 members of `catalog-small`, and round 3
of 8. A member's change in round 1 has twice the base's norm, which is the hardest case. With 45 inputs, so few classes have one
holder that those figures rest on a few test samples.

| Round | Inputs | Case | Variance | Balanced | One holder |
| --- | --- | --- | --- | --- | --- |
| 1 | 45 | Exact repetition; a second one | 1.1; 2.5 | 65.7 to 65.7; 65.8 | 37.8 to 35.6; 32.2 |
| 1 | 16 | The same | 1.7; 5.3 | 54.5 to 54.3; 54.0 | 39.6 to 39.5; 39.3 |
| 1 | 4 | The same | 3.0; 5.3 | 25.1 to 13.0; 7.3 | 55.6 to 30.5; 18.0 |
| 3 | 8 | The same | 2.2; 4.7 | 88.0 to 87.5; 86.8 | 87.7 to 87.2; 86.5 |
| 3 | 4 | The same | 3.0; 5.2 | 85.2 to 80.1; 74.5 | 86.4 to 81.3; 75.9 |
| 3 | 4 | New seeds; the other four rows then need no noise | 1.7 | 85.4 to 82.3 | 86.6 to 83.7 |
| 1 | 4 | One member trains a block; the other rows lose 0.1 at most | 1 | 33.6 to 33.2 | 54.6 to 53.9 |
| 1 | 4 | That block is left unmerged instead | | 33.6 to 32.5 | 54.6 to 52.8 |

**Not solved.** Two refitted classifiers of one base rank an absent member's classes, with an area under the ROC curve of
0.96 for exactly repeated class statistics. Secret factors on the class counts gave 0.93. Noise on the class means gave 0.70
for 2.7 points, and 0.63 for 12. New samples give 0.63 for free, and `create_update` draws them for each base version,
so the server adds nothing.

## A lost merge after an undone one

The worst case of a lost merge was first built from the earliest known merge of its depth. After a rollback, a backup, a
merge with new seeds and a restore, that was the undone merge, whose changes the next one does not repeat. So it got no
noise, and on a cluster a member recovered 1.00 of the absent member's change. A lost merge is now built from the merge
that follows it, and an unknown change equals its member's next known one.
