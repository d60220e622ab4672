# Bounding one member's accident

**Problem.** In release 0.1.0, a learning rate five times too high in one member cost an MLP up to 23 points, and a
`running_mean` x 900 cost a ResNet 60. Screening passed both. [docs/internals/influence.md](../../docs/internals/influence.md) has the rules
and the reported figures.

**Method.** I saved 41 rounds of eight tuning setups (MLP, CNN, ResNet, ViT and a pretrained ResNet-18; SGD and AdamW;
rounds 1 to 8; seeds 0 and 1), each with 8 accidents and 4 unusual honest members. For each I measured the accuracy
at the factors 1/16, ¼ and 1, among all members and among three. A rule could then be scored in a second.

## Evidence

Ranges on seed 0 after round 1, for honest members of every size and for accidents of the largest member.

| Statistic | Honest | Accidents | Verdict |
| --- | --- | --- | --- |
| Distance from the base, in medians | 0.6 to 1.9; up to 3.7 with new classes or 3x the steps | Rate x 3: 2.6 to 19; version 0: 2.8 to 12; label order: 1.6 to 6.8 | Kept, with allowances |
| Norm, in norms of the base | 1.0 to 1.12 | Rate x 5: 1.2 to 3.1 | Only as evidence against a majority |
| Cosine to the base | Above 0.9 | Random: about 0 | Kept |
| Largest input moment, in medians | Up to 3.0 (one class) | Rate x 5: 1.0 to 28 | Dropped: it overlaps |
| Gradient moment, in medians | 0.02 to 3.6 | 0 to 2.5 | Dropped |
| Class means that the base classifies rightly | 0.7 to 1; 0 to 0.2 for new classes | Label order: 0 to 0.07 | Kept, on classes that peers confirm |
| The same against the peers' class means | From 0.67; from 0.13 in round 1 | 0 to 0.08; up to 0.75 in round 1 | Not built: it would add only round 1, where it overlaps |

The objective, which rises with an accident, does not say whose it is, and is known only after the expensive part.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Limit 1.15 instead of 1.3, and 1.2 instead of 1.3 per doubling of the size | Rate x 3 discounted in 14 of 21 rounds | 20 of 21 |
| A steeper allowance where the peers' changes grow with size | An honest member discounted in 5 of 41 full rounds | 0 of 41 |
| Reject a label order at an agreement of 0.4, not 0.2 | Among three: 18 of 26 rejected, and up to 12 points lost at 1/16 | 26 of 26 |
| Measure in the nearer of the aligned and the unaligned order | A broken first input misled the others' matching, and got up to ¼ | Rejected in 36 of 36 trials |
| Ignore class statistics at ¼ and below | Among three MLPs, rate x 5: -2.0 and -1.2 | -0.6 and -0.4 |
| Uniform importance at ¼ and below | Among three ViTs, rate x 5: -4.9 and -1.6 | -0.8 and +2.7 |

## Wrong guesses

- **A small share bounds the influence.** It does not. Lowering the least factor from 1/16 to 1/64 left -5.8 at -5.9,
  because a class with one holder takes that holder's mean at any share. And a diverged ViT concentrates its importance
  in a few directions, where it outweighs the others. Zero importance was slightly safer than uniform (-0.3 and +1.8),
  but the factor would then overstate the input's part in the model, on which the privacy of three members rests.
- **A base that misassigns a class mean shows another label order.** It did so for honest members in four ways.
  Features adapt to a *random* classifier in round 1, except those of small members (hence the logit margin). Means of
  rare classes carry added noise (up to 30% conflicts; hence five samples). Look-alike classes are confused in a member
  that was absent (factors down to ⅛; hence "nearer the mean logit"). And an old base recognises less than its
  successors (hence peers with the same base). After these, 19 saved rounds with absent and late members had no discount.
- **The median is a safe reference.** With three exploded inputs of five it is exploded, and the lower median cannot
  replace it: two untrained members of five look the same from the other side. Growth over the base's norm tells them apart.

## Limits of the measurement

Seeds 100 and 101 were meant for the report, but they showed the ViT's failure, so the report uses 102 and 103. Those
in turn showed the noisy means; that fix changed no accident's rule. The reported members trained without drift
correction. A second run with `Member`, on seed 102 and five of the cases, agreed: at worst -0.2 among all members.

Not solved: in round 1 a rate x 3 to x 5 costs up to 10 points unnoticed, and a label order up to 6 (22 among three).
Among three ViTs on seed 100, a small member at rate x 5 got only ¼ and cost 16 points, and a label order on classes
that no peer held cost 20.

## Cost

60 inputs and one layer of 2048 x 2048, on one core of a loaded machine, three runs: 0.19 to 0.28 s beside 9.8 to 10.2 s
for its Kronecker merge, and 0.58 to 0.66 s beside 13.4 to 13.9 s for a classifier. The rules take 8 ms for 60 inputs
and 0.35 s for 1,000. Averaging now waits for alignment if there is a base; that was not timed on a cluster.
