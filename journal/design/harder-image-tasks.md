# Image tasks that are hard to overfit

**Problem.** Colour jitter resembles the renderer's lighting, and every data-rich image task had ten members, a linear head and short rounds.
A recipe that is tuned on those could fail elsewhere. The share of members that beat their own model was not measured on their own cameras.

**Design.** The CNN tasks take the settings of `product-images` for all three methods, so none is tuned on them.

- The peer's and pooled training's refitted classifier for a cosine head is an unconstrained linear discriminant of the normalised features. Normalised class
  means would have been the weaker baseline, and fedmerge must still publish rows of norm 1.
- A member's own test set has 1,000 new images of its class mix through its camera. The common test set would have charged its own model for other members' cameras.
- The transformer's rate comes from 400 pooled steps on seed 0: 9.9, 9.8 and 7.1 for 0.00003, 0.0001 and 0.0003. That is a weak search.

## Where the gap is

One run each, on seed 100. *Exact* is the version with the benchmark's discriminant of its true features, and *mean* is the plain mean of the same inputs with that discriminant.

| Task, exchange 4 | fedmerge | Exact | Mean | Pooled |
| --- | --- | --- | --- | --- |
| `product-images-cameras` | 65.7 | 67.0 | 66.9 | 73.2 |
| `small-images-cosine` | 75.9 | 76.6 | 76.5 | 84.9 |
| `small-images-60` | 74.1 | 74.4 | 74.1 | 89.2 |
| `small-images-long` | 79.0 | 79.9 | 80.3 | 85.7 |
| `product-images-vit`, exchange 3 | 37.5 | 44.2 | 41.9 | 91.1 after four rounds' steps |

- The classifier accounts for at most 1.3 points on the CNNs. The rest is the backbone, which the merge leaves within 0.4 of the plain mean's.
- Four times the steps add 2.4 to `small-images-cnn`, and 1.9 to pooled training, so the gap stays near 7.
- With 60 members the gap doubles. Pooled training then takes 60 times a member's steps in sequence, which fits [the earlier finding](local-training.md#the-transformers-gap)
  that parallel runs learn less than one long run.
- The pretrained transformer is the extreme case. Its members take 125 steps per round, and 400 pooled steps still leave the trained classifier at 10%. Its deployed model is
  still the refitted initial one after exchange 2, and the peer never improves on its own, so the peer needs tuning. Rounds of 1,000 steps would be the fair test, and need a GPU.
- With their own cameras, only 4 of 10 members beat their own model with version 4 and their prior: 92.8 against 93.6 on average. Personalisation was not measured here.

**Decision.** The tasks are added, and the recipe stays. The target of 3 points below pooled training is missed on all of them. No GPU was available,
so `product-images-resnet-18` and the CUDA tests have never run.
