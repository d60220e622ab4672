# Privacy without noise from the server

**Problem.** Algorithm 3 hid rare and repeated changes with [secret noise](cross-version-privacy.md), and minimised J for the noisy
inputs. On the uploads, one such model had a J of 24.0 against 3.3 for their plain mean, while the manifest said 2.6. The fit that
chose the noise took 560 lines, read old inputs at the seal, and had added noise for a discounted member and for a node that was down.

## Repeated merges

| Option | Assessment |
| --- | --- |
| Noise or coarse rounding on the merged model | The plain mean of the uploads then scores better, and the fit is still needed. Not built. |
| Reject at the seal, unless the same members took part | Members would have to be online to send again, so a round can stall. The same members also reveal one who only corrects its learning rate. Not built. |
| Every member always adds noise after a rollback | It needs no state, but costs accuracy even after training with new seeds. It is the fallback for a member without its sketches. |
| **The member compares its change with its own undone one, and adds the least noise** | Chosen. The server merges exactly what was uploaded. |

Let m unknown members repeat their changes while one is absent, and let each new change explain the share e of that member's old one.
The absent change is then hidden behind a variance of m (1 - e), so a fit recovers 1 / (1 + m (1 - e)). That is at most 1/2 while the
signal-to-noise ratios e / (1 - e) of all repetitions add up to at most m - 1. Each repetition takes two thirds of what remains, and at
least 1/24 of the whole. The rule is local: a member needs its own changes and the input count of a public manifest.

- The SDK keeps a CountSketch of each tensor of its last 16 uploads. It sketches the weights, not the change, so an ordinary upload
  needs no base. Unlike the server's samples, it covers every element of every tensor.
- A node refuses an unchecked upload from a member of a replaced merge, before the transfer of its chunks. So an earlier SDK cannot
  reveal anyone, and its saved update is still valid after an upgrade.
- **A wrong guess:** I scaled the noisy change back to its norm, in place of the merge's shorter step. A BatchNorm network of five
  members then lost 50 points. The update now declares its variance, and the merge shortens the step as before.
- **The cost:** a member cannot know who else will take part, so an exact repetition by the same members now gets noise too.

### Parts of a change

A tensor's sketch hides a repetition of some rows behind new changes of the others. So the SDK also keeps 32 random projections of each row, and
gives a row its own noise if its cosine with the earlier one is beyond chance: below 10⁻⁵ for any row of the tensor. In a tensor of 1,000 rows that
needs a squared cosine of 0.71. Tensors below 256 elements get the same test, beside their joint one. Storing whole updates would also find a repeated
column, but takes 16 times the model on every member's disk.

### The cost of the noise

With three to five inputs, the noise cost a version up to 60 points. I had taken that for the price of the bound. But with an exact discriminant, the
noisy backbones were nearly as good as the clean ones: the members' feature maps describe their clean models, so the predicted class means missed the noise.
The reference inputs can measure it, but their test failed, because it compared a noisy model's features with clean statistics.

| Class means of a blinded merge | Seed 60018, rounds 1 to 3 | 60020, round 1 | 60044, round 1 |
| --- | --- | --- | --- |
| Without noise | 90, 80, 76 | 44 | 58 |
| Predicted | 30, 28, 39 | 15 | 12 |
| The usual regression, without its test | 57, 19, 39 | 45 | 20 |
| **A regression on the base's features alone** | 93, 85, 79 | 45 | 44 |
| The same, plus the members' residuals | 93, 85, 80 | 36 | 24 |

Using it unconditionally lost up to 42 points where the reference had another scale than the data. So it must cover the members' class statistics.

On 307 rounds of three to five inputs from seeds 60000 to 60159, with an exact repetition, the mean cost fell from 3.0 to 0.3 points, and the rounds that lose over
10 from 26 to 6. The later figure includes the other changes of algorithm 4, and the rule was chosen on these seeds. Five of the six are first rounds from an untrained base, and four have diagonal
importance, whose reference has no pooled scale. In four, an exact discriminant would be within 4 points of the clean one.

So the remaining cost was still the classifier's: an untrained base of 16 units explains little of the merged features. The operator can read updates anyway, so
a blinded update now also holds its small backbone without noise, and the usual regression runs on that. A large backbone's update always had such features.
The table counts three draws of the noise for each of the first two rounds.

| Merges that lose over 10 points; mean; worst | Seeds 60000 to 60399, 1,737 merges | Held-out seeds 61000 to 61299, 1,299 merges |
| --- | --- | --- |
| The base's features alone | 39; 0.55; 30 | 25; 0.70; 55 |
| The unblinded backbone, with the reference's usual test | 11; 0.44; 33 | |
| **The same, also where the reference only covers the statistics** | 10; 0.20; 17 | 8; 0.18; 15 |

The held-out losses are four rounds with BatchNorm and 16 or 32 units. There an exact discriminant loses 3 to 10 points too, which only less noise would avoid.

### Attempts that were not kept

| Attempt | Result |
| --- | --- |
| Compare every upload with the previous round's, so that one rule covers all repetitions | A member's successive changes are correlated. In ordinary second rounds of three to six inputs, 247 of 334 updates would get noise. A limit near a cosine of 1 would only catch a script that uploads a stored change. |
| Scale a parameter's noise by its distance from the replaced version, as for buffers | In the [same 160 rounds](../bugs/blinding-missed-repetitions.md), an exact repetition lost 0.54 points instead of 0.72, and at worst 6.5 instead of 10.2. But with new batches the worst was 33.8 instead of 20.4. |
| More noise for a merge of three that is repeated with another member | By calculation, a fit recovers 1 / (2 - 1 / (2 + v)) at the variance v, which is above 1/2 for every v. Even 0.53 needs v = 7 instead of 1.5, in every repeated merge of three. |

### After a recovery

A restore can lose the number of an update's base and publish that model again. The SDK took the missing number for an independent start and added no noise,
so a fit recovered all of an absent member's change. It now finds a base by its digest, and fails if it finds none.

A recovery with complete logs skips no version number, and nobody blinds. Without them, a history in which the last round was published and
downloaded leaves the same surviving state as one in which it was not, so a resent update must get its noise in both. An update whose base is the
recovered version cannot have been in a lost merge, and no longer counts as an earlier change.

`experiments/server-noise/` has the earlier fit. It ran against commit 0314fa8.

## Rare changes

A hidden row that fewer than three inputs changed keeps the base's value. The earlier entry measured that at 1.1 points for a block
that one of four members trains, against 0.4 for noise. The rule would erase exclusive products, and a whole round of three inputs with
one strong discount. There the bound is 16/17, which needs an error of 1/16 of the change. Rounding to multiples of the row's root
mean square gives 1/12, and a fit recovered 0.923. The rounding is public, so J includes it. A row whose change has
few large elements, or elements of one magnitude, [needs a dither](../bugs/rounding-keeps-sparse-change.md).
