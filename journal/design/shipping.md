# The training configuration, exports and read-only tokens

**Problem.** Nothing told the members how to prepare their inputs, and nothing took a version to a store. Except for the threshold, the options were reasoned, not measured.

**Where attachments are stored.** A `config.json` with 200,000 labels exceeds a metadata transaction, so each file is a stored object, named by its digest,
like the reference inputs. That gives backups, the archive and deletion, and retention never selects it. One bundle per revision would store 16 MiB
again for each new learning rate. The request carries the files in base64, so that `federation create` stays one atomic, repeatable request without staging.

**When a revision applies.**

| Option | Assessment |
| --- | --- |
| At once | Members that upload to one round would have trained differently, and a version would have no one configuration. |
| From the next round | Consistent, but a round opens the moment that the last one is published, so a typing error in round 1 would cost an exchange. |
| **From the first round without an upload** | Chosen. Members that are already training keep their revision, so the manual says when to publish a change that all must make together. |

The revision is not in the manifest: it is no input of the merge, and earlier SDKs refuse new fields there.

**The exported model** is the published file, byte for byte, because only that has a signature. `save_pretrained` would rename tensors and change the
digest. transformers 5 loads the file as it is, once `config.json` has the version's classes. A `peft` model needs folded weights, so its export has both files.

**The threshold** is a quantile of the held-out confidences, so its false rejection rate rests on real samples: 4.9% stated and 5.3% on later ones
(`catalog-hard`, round 4). A threshold for a target false acceptance rate would rest on unknown products, which a member rarely has. Masking each sample's own
logit estimates that rate without them: 89.3% against a true 87.2%, and 93.1% against 89.6% after round 1. So the estimate is good, and on this task the
confidence is a poor detector of new look-alikes. The export therefore states the rate, and other thresholds. A distance in feature space was not tried, since
a store would need more than the logits.

**Outages.** `load_version` probes the cluster for 10 s only if it has a cached candidate. A cached model is hashed again, and one whose withdrawal the member has seen is dropped.

**Read-only tokens** have a table of their own, so that a node of an earlier release refuses them instead of taking them for the member's. Handlers see a name that no
member can have, so a route that admits them by mistake still shows nothing private.

**`verify` read the revision that the export named**, so another revision's normalisation passed. It now reads the revision of the export's version.

**An unattended run**, once, from a wheel, on `cluster up --metadata etcd`: three members with a small MLP ran 21 rounds of `iterate_rounds`, and one exported in each round.
That member was killed five times, all nodes twice (down for 70 s and 5 s), and the coordinator was paused twice and killed once. Every version had three inputs, no member
exited by itself, and the last export verified with a read-only token. The three takeovers took 1.8 to 1.9 s, at a load of 45 to 72 on 32 cores.
