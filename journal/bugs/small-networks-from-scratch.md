# Small networks from scratch: a reported regression that I could not reproduce

**Report.** On a task that is not in this repository, exchange 4 fell from 75.9 in release b3f9f77 to 67.9.

**Attempt.** The same SGD loop in each release, on seed 100. The first two rates are those that b3f9f77 had tuned. *Recipe* is each release's own;
*plain* is cross-entropy and `create_update` for algorithm 4, and `fedmerge-no-recipe` for b3f9f77. Version 4:

| Task | b3f9f77: recipe, plain | 0314fa8: recipe | Algorithm 4: recipe, plain |
| --- | --- | --- | --- |
| `shelf-vit`, rate 0.16 | 55.1, 44.0 | | 60.3, 41.4 |
| `shelf-resnet`, rate 0.05 | 77.6, 74.2 (that release's documented means of three seeds) | | 79.3, 76.5 |
| A CNN with BatchNorm on 10,000 photographs of 100 products at 20 x 20, rate 0.05 | 74.7, 76.2 | 84.8 | 84.8, 82.6 |

The third task has many classes with under 5 images per member, because I suspected the noise on their means. That guess was wrong.
Only the ViT without the recipe is lower, by 2.6 points, which is within its spread between seeds.

**Not tried.** Independent starts, `fashion-cnn`, and a loop with `recipe.load_start_model`, which had round momentum in b3f9f77 and has none
with Kronecker importance now. That momentum was worth [up to 6.8 points](../design/training-recipe.md#the-parts-of-the-recipe), so try it first.

**Another finding.** On the third task, version 1 has 27.4, but its backbone has 68.0 with an exact classifier. Reference inputs did not change that.
