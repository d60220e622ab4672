# The class order in what a script saves and loads

During a round, the classifier has the catalog's rows, and a hook gives the script the logits of its labels. Five bugs had one cause: rows
crossed that boundary by a route that nobody converted (`save_model`, `save_weights_only`, a callback's state, a pickled hyperparameter, and
the script's own `load_state_dict`). If the member stocks the whole catalog in another order, no shape reveals it.

Only the last option was built. The others were rejected from the libraries' source.

| Option | Problem |
| --- | --- |
| A hook makes `state_dict` return the labels' rows | They are a copy. An EMA that updates `state_dict().values()` in place would silently stop averaging the classifier. |
| Reorder the rows so that the labels come first, and return a view | It changes the row order of the recipe, the drift state and the update. It would also fix the two open cases below. |
| Restore the label order before `on_train_end` | It misses loads during the training, and `iterate_rounds` needs the catalog's rows after `fit`. |
| Mark a converted tensor with an attribute | `AsyncCheckpointIO` clones the tensors, which drops it. |
| Load in the order that is nearer to the current weights | After divergence, or at an untrained starting point, it would permute a correct state at random. |
| **Convert where the library writes, and recognise the result by its shape or digest** | Chosen. It never converts a tensor that it has not written. |

A pre-hook of `load_state_dict` on each module with a class tensor does both jobs: it marks the tensor for the writers, and expands the labels'
rows when they come back. The classes that the member lacks then keep their current rows. Lightning's own loader restores all rows from
`fedmerge_round`, so a resumed round is exact. The digests are in the state directory, because the best checkpoint can predate a restart.

**Cost.** If the label count equals the row count, each save hashes the classifier twice, and each load once. Not measured.

**Open.** An average or a cast of checkpoints has an unknown digest, and a plain `torch.save(model.state_dict())` passes no library code. Both
have a test that is expected to fail in `tests/integrations/test_lightning_evidence.py`.
