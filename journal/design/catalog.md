# Class names and catalog growth

## Problem

The merge matched classifier rows by index. On the task of `benchmarks/catalog.py`, members with their own labels
published 0.3% where one order published 99.5%, with no message. A larger classifier got `wrong_shape`.

## Where labels are mapped

| Option | Result |
| --- | --- |
| `create_update` writes rows in catalog order, with the catalog's digest | Not built. Without a base model it does not know the catalog, and a member with 10% of the classes would upload 90% padding. |
| `upload` reorders the rows | Not built. The saved file and the uploaded one would differ in digest, and offline merges and HTTP members would need the same code. |
| **The update names its rows, and the merge reads them in catalog order** | Chosen. An update is valid for every later catalog, so late and carried updates need no further rule. The names are a tensor, so the digest covers them and the descriptor of 0.1.0 is unchanged. |

The cost is a copy per read of a reordered classifier. Eight updates of 20,000 x 256, with almost no other layer, on
one thread of a loaded machine (CPU seconds, one run each):

| Rows | Diagonal | Kronecker |
| --- | --- | --- |
| Catalog order, read without a copy | 3.2 | 3.5 |
| A permutation | 5.1 | 6.3 |
| A random 20% | 7.0 | 5.8 |

`average_tensor` read every member once per block, which would have repeated that copy for each block. For class
tensors it keeps the moments of all blocks and reads each member once, with the same bits.

## Rows that an input lacks

Zero importance is not enough, because damping still gives such a row weight. The damping is multiplied by 2⁻⁶⁰, not
by 0, so that a row without any holder stays defined until the last task replaces it.

The stand-in values matter to everything that is not a weighted mean. Zeros would make a member with few classes look
far from its base, and one with all classes look exploded, so tasks see the base's rows. Alignment sees zeros: the
base's rows would vote for the identity permutation, and outnumber the member's own.

A new row starts as the mean row. Its logit is the mean logit, which never exceeds the largest. A zero row has no such
bound, because the softmax ignores a common offset of the rows.

## When a change applies

The next round opens at publication, so an operator who adds classes "after round 3" does so during round 4. Deferring
the change to round 5 would delay new products by a whole exchange and protect nothing: accepted updates stay valid.
So it applies to every round that is not yet sealed.

## A permutation of the whole catalog

The row count cannot tell label order from catalog order there. `load_model` records the order on the model, which
settles it unless the training loop ignored that order; then the predictions on 256 samples decide. The first version
used a sign test over samples, and an untrained model that predicted one row for everything passed it. The gain must
now hold over labels too.

## Further measurements

One seed each, Kronecker importance; old classes after rounds 3 and 4, then the added classes.

| Case | Catalog-sized classifier | Own classes only |
| --- | --- | --- |
| Each class is stocked by one member (`--stocked-fraction 0`) | 99.0, 98.9, 98.3 | 99.0, 98.8, 98.8 |
| Only the smallest member stocks the added classes | 99.5, 99.5, 97.0 | 99.5, 99.5, 97.9 |

With diagonal importance, classifiers of own classes reached 99.3 after round 3, and catalog-sized ones 96.6. Giving a
catalog-sized update no weight in the classes that it does not stock may gain as much; that was not tried.

## The cost of 200,000 names

Barcodes take 16 bytes each: 3.2 MB in an update with all rows, and 0.5 MB in one with 15% of them. By arithmetic, that is 1.2% of
an 8-bit head on 1,280 features. The current spec is [an object](spec-storage.md) already. So an update still holds its
names, and not a reference to the catalog: a reference would save few bytes, and a saved update would need its spec to be read.

The cost was CPU time. Each parse of a spec, an update or a model ran a regular expression per name, and encoded the list twice to
find its size. The checks now run on the joined names, and upload validation and tasks recognise the catalog's own names by their bytes.

```sh
python -m benchmarks.round --named-classes 200000 --layers 2 --width 16 --members 8 --absent-members 2 \
    --nodes 2 --threads 2 --rounds 2 --check manifest
```

| CPU seconds of rounds 1 and 2; one run each, on a loaded machine | Members' uploads and downloads | Node processes | Task processes |
| --- | --- | --- | --- |
| Per name | 16.6, 12.1 | 10.2, 16.2 | 16.1, 68.4 |
| Whole lists, with the same model digests | 4.5, 4.3 | 6.4, 10.1 | 11.9, 59.1 |

Most of the tasks' time in round 2 is the neighbour search and the biases of classes without statistics, which do not read names.

Single operations on one core, as the median CPU seconds of three calls, per name → whole lists:

| Names | 200,000 | 1,000,000 |
| --- | --- | --- |
| Parse the spec | 0.52 → 0.20 | 2.4 → 0.86 |
| Validate the names of an update with all rows | 0.38 → 0.002 | 2.2 → 0.008 |
| The same, with 15% of the rows | 0.11 → 0.04 | 0.50 → 0.23 |
| Add 0.5% of the classes, and retire 0.5% | 0.89 → 0.23 | 4.6 → 1.9 |

With retired classes throughout the catalog, an earlier spec is a difference of 33 kB or 167 kB in the metadata, before compression.
