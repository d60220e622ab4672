# The class order in what a script saves and loads

During a round, the classifier has the catalog's rows, and a hook gives the script the logits of its labels. Five bugs had one cause: rows
crossed that boundary by a route that nobody converted (`save_model`, `save_weights_only`, a callback's state, a pickled hyperparameter, and
the script's own `load_state_dict`). If the member stocks the whole catalog in another order, no shape reveals it.

The two options in bold were built. The others were rejected from the libraries' source.

| Option | Problem |
| --- | --- |
| A hook makes `state_dict` return the labels' rows | They are a copy. An EMA that updates `state_dict().values()` in place would silently stop averaging the classifier. |
| Reorder the rows so that the labels come first, and return a view | An EMA or a checkpoint through `state_dict` would lack the other classes' rows. |
| **If the labels are the whole catalog, give the model their order** | Chosen for a round that the callback starts. No route then needs a conversion. The update is created in the catalog's order. |
| Restore the label order before `on_train_end` | It misses loads during the training, and `iterate_rounds` needs the catalog's rows after `fit`. |
| Mark a converted tensor with an attribute | `AsyncCheckpointIO` clones the tensors, which drops it. |
| Load in the order that is nearer to the current weights | After divergence, or at an untrained starting point, it would permute a correct state at random. |
| **Convert where the library writes, and recognise the result by its shape or digest** | Chosen for a part of the catalog, where the shape decides. A digest is needed only if a training of the whole catalog was started by the script or in 0.4.0. |

A pre-hook of `load_state_dict` on each module with a class tensor does both jobs: it marks the tensor for the writers, and expands the labels'
rows when they come back. The classes that the member lacks then keep their current rows. Lightning's own loader restores all rows from
`fedmerge_round`, so a resumed round is exact. The digests are in the state directory, because the best checkpoint can predate a restart.

The record of the unfinished round has the row order, so a restarted process has it from `start_round` on, whatever labels it has then.

**Cost.** Three copies of the classifier in a round whose labels permute the catalog. Not measured.

**Open.** With a part of the catalog, a plain `torch.save(model.state_dict())` passes no library code, and has more rows than the script's own
model. `tests/integrations/test_row_order.py` has a test that is expected to fail, and two for the whole catalog in a round that the script starts.
