# `Member` refuses what it would have to guess

**Problem.** In several known issues of 0314fa8, the SDK chose one of two valid readings of a program, and the wrong one gave a
wrong update or score without an error. The [sharding of ranks](declared-sharding.md) was the largest group.

| Ambiguity | Rejected | Chosen |
| --- | --- | --- |
| Only the loop passes a tensor, which has no effect on the first batch | Refusing every extra tensor would refuse the labels of an auxiliary loss. Checking later batches would refuse after hours. | One more pass with alternating ones and zeros in it. |
| An unnormalised embedding model looks like a classifier | Requiring `compute_loss` would break every loop with its own cross-entropy. | The gradients of a softmax sum to 0 over the classifier's rows, so the first step tests that. `create_update` sees no loss, and stays undecidable. |
| Integer labels are both elements and indices of `classes` | Either default gives wrong scores for the other reading. | A refusal, if the readings differ. |
| What is the member's "own model"? | Its last upload includes the others' training: a member that scored 69.9 alone was told that it lost, 93.2 against 93.8. Keeping its first upload for later versions would overstate the gain. | `baseline_model`. Without it, only an update from the initial model counts. |
| The model has other module names than the spec | Renaming arrays at each boundary would touch specs, Kronecker keys, mean steps and the drift state. | The unwrapped model presents the spec's names, from the conversion of transformers' `save_pretrained`. |
| Which step do restored weights belong to? | A checksum per step in the optimizer's state would grow every checkpoint. Reading it in each step took nine host synchronisations. | The excerpts stay on the device for 1,024 steps, and go to a file of the round. The parameters' version counters tell when to look them up. |
