# Journal

`design/` has one file per design decision: the problem, each option with its figures, and the choice. A later entry can replace an
earlier one, and [the manual](../docs/README.md) describes the result. `bugs/` has one file per fault, and
[bug-status.md](bugs/bug-status.md) their state. Entries name a release by its commit or by its number, and the [changelog](../CHANGELOG.md) has both.

## The merge

- [What the papers contribute](design/literature.md)
- [Algorithm 2: a merge whose strength follows its inputs](design/adaptive-merge.md)
- [An objective that an auditor can compute](design/auditable-objective.md)
- [Pinning and separating the released algorithms](design/released-algorithms.md)
- [Where the Kronecker merge loses accuracy, and what recovered some of it](design/merge-accuracy.md)
- [Better features: extrapolation, and a loss without smoothing](design/extrapolation.md)
- [Limiting the extrapolation by the uploads, and an objective without it](design/objective-on-uploads.md)
- [Fitting the first backbone from independent starts](design/independent-starts.md)
- [The mean step and drift correction](design/mean-step.md)
- [One bounded solver step, and damping by layer](design/solver-step.md)
- [A parallel form of realignment](design/realignment.md)
- [Skipping the matching from a shared start](design/alignment-shared-start.md)
- [Updates that omit unchanged tensors](design/reduced-updates.md)
- [The merge request, and upgrades](design/merge-request.md)

## The classifier

- [Algorithm 3's classifier](design/discriminant.md)
- [One classifier for every head and importance kind](design/classifier-heads.md)
- [Offsets per class, calibration, and classes without samples](design/class-offsets.md)
- [Classes that a round does not train](design/absent-classes.md)
- [Keeping a version within 10 points of the plain mean](design/plain-mean-bound.md)
- [Class means measured on reference inputs](design/reference-inputs.md)
- [Class statistics of late inputs](design/late-statistics.md)
- [Class names and catalog growth](design/catalog.md)
- [Retired classes and class files](design/retired-classes.md)
- [Publishing the refitted classifier](design/side-outputs.md)
- [Checking the predicted features](design/checked-features.md)
- [Keeping the base's rows, and recording the learned classes](design/learned-classes.md)

## Faulty updates

- [Bad members inside the merge](design/bad-members.md)
- [Screening for exploded and random weights](design/screening.md)
- [Bounding one member's accident](design/influence-bounds.md)
- [One outlier stage](design/outlier-stage.md)
- [Finding wrong preprocessing by the scale of the inputs](design/input-scale.md)
- [Screening by tests with a known error, instead of thresholds](design/screening-evidence.md)

## Privacy

- [Privacy across versions](design/cross-version-privacy.md)
- [Privacy without noise from the server](design/privacy-without-server-noise.md)
- [Shares that reveal no count](design/size-classes.md)
- [The share of members that gain](design/score-aggregates.md)
- [Evidence and deletion](design/evidence-and-deletion.md)
- [A deletion waits for a node's earlier volumes](design/absent-volumes.md)

## The member

- [The training recipe](design/training-recipe.md)
- [Estimating importance on the member](design/importance-estimation.md)
- [Importance from a member's own loss](design/loss-functions.md)
- [Deriving permutation groups from a PyTorch model](design/spec-derivation.md)
- [The member declares how its ranks share the samples](design/declared-sharding.md)
- [`Member` refuses what it would have to guess](design/member-ambiguity.md)
- [Continuing a round from an ordinary checkpoint](design/member-checkpoints.md)
- [Observing the inputs of the training loop](design/member-inputs.md)
- [Label counts and update samples from a stream](design/member-streams.md)
- [The forward passes of `finish_round`](design/member-passes.md)
- [Running a member's model without changing or misreading it](design/model-isolation.md)
- [A finished training always becomes an update](design/training-is-never-lost.md)
- [Personalisation](design/personalization.md)
- [The training configuration, exports and read-only tokens](design/shipping.md)
- [Members in JAX and Keras](design/jax-members.md)
- [Which version production gets](design/production-version.md)
- [SDK failover: health probes instead of read timeouts](design/client-failover.md)
- [Waiting members: heartbeats instead of probes](design/waiting-members.md)
- [Single operations: start-up, downloads and the model cache](design/client-operations.md)
- [SDK transfers: stream count, memory and start-up](design/client-transfers.md)
- [Chunks in parts, for distant links](design/chunk-parts.md)
- [Simulating a federation](design/simulation.md)
- [Callbacks for `transformers.Trainer` and Lightning](design/trainer-callbacks.md)
- [The merge as a Flower strategy](design/flower-strategy.md)
- [Colour jitter for every member](design/camera-augmentation.md)
- [What local training can do about the gap on images](design/local-training.md)
- [The class order in what a script saves and loads](design/callback-class-order.md)
- [A training's identity and life cycle](design/training-identity.md)

## Rounds and versions

- [Round transactions](design/round-transactions.md)
- [Which round an operator action means](design/named-rounds.md)
- [Version status](design/version-status.md)
- [Alerts, metrics, webhooks and the dashboard](design/monitoring.md)
- [Limits on connections and requests](design/request-limits.md)
- [Named operators](design/named-operators.md)
- [One public address](design/public-address.md)

## Storage

- [The update digest and the chunk layout](design/update-digest.md)
- [Placement of chunks](design/placement.md)
- [Replicas by zone](design/zones.md)
- [Commit, repair and deletion of replicas](design/replica-repair.md)
- [Versions that share their unchanged tensors](design/shared-tensors.md)
- [Changes in 8 bits instead of weights](design/quantized-changes.md)
- [Where specs are stored](design/spec-storage.md)
- [Retention, and what a restart hashes](design/retention.md)
- [History pages, and what grows in memory](design/history-pages.md)
- [The off-site archive](design/archive.md)
- [The archive's throughput](design/archive-throughput.md)
- [Chunks of a backup](design/backup-holds.md)
- [A recovery proves its ancestry](design/recovery-ancestry.md)
- [Which objects a federation needs](design/required-objects.md)
- [Nothing is deleted because the metadata does not know it](design/unknown-data-stays.md)

## Metadata and recovery

- [Detecting dead nodes](design/liveness.md)
- [The lease's timeout, and who may end a merge](design/lease-timeout.md)
- [Failover of metadata requests](design/etcd-failover.md)
- [etcd's quota](design/etcd-quota.md)
- [Safe return of an etcd voter](design/etcd-safe-return.md)
- [Only a command creates a cluster](design/explicit-cluster-creation.md)
- [A voter that lost its vote](design/lost-votes.md)
- [Comparing the voters' databases, and reading etcd's log](design/voter-consistency.md)
- [Replacing and spreading voters](design/voter-replacement.md)
- [One feature version, and migrations](design/feature-version.md)
- [The commit log](design/commit-log.md)
- [Versions after a loss of metadata](design/restored-history.md)
- [Revocations after a loss of metadata](design/revocations.md)
- [Which bases survive a recovery](design/bases-after-a-recovery.md)

## Speed

- [The cluster executor](design/cluster-executor.md)
- [Task processes, and verification by checksum](design/task-processes.md)
- [Merging before the seal, and resuming a merge](design/early-merge.md)
- [Merging layers before the outlier stage ends](design/speculation.md)
- [One bad node in a merge](design/slow-nodes.md)
- [Merges that run out of memory](design/merge-memory.md)
- [Results in files](design/result-files.md)
- [Storing a model without collecting it](design/distributed-outputs.md)
- [The serial time around a merge's tasks](design/merge-latency.md)
- [Cost and assignment kernels](design/alignment-kernels.md)
- [Averaging: one pass, a fixed-order GEMM, and the cost of the solver](design/averaging-speed.md)
- [The CPU time of a Kronecker layer: int16 products, triangles and streaming](design/int16-solver.md)
- [Splitting the classifier's task](design/classifier-tasks.md)
- [Sharding the classifier by classes](design/classifier-shards.md)
- [The longest tasks of a later round](design/task-tail.md)
- [Neighbours and names in a catalog of 200,000 classes](design/neighbor-search.md)
- [Serving 1,000 members](design/control-plane.md)
- [A task's reads as blocks](design/read-blocks.md)
- [Polling in an idle cluster](design/idle-polling.md)
- [Ingest: one event loop, threads or processes](design/ingest-concurrency.md)
- [Where a full-size round spends its time](design/round-time.md)
- [What limits a round's uploads and downloads](design/transfer-limits.md)
- [Moving a node's bytes off its event loop](design/transfer-relays.md)
- [A burst of 1,000 small uploads](design/small-uploads.md)
- [Reading many small updates by layer](design/input-stripes.md)
- [Long histories, many tensors and cold starts](design/edge-workloads.md)
- [Timings of algorithm 1](design/algorithm-1-timings.md)
- [Timings of 0.4.0 and earlier](design/earlier-timings.md)
- [A full-size round in three zones](design/round-time-in-zones.md)

## Measuring and testing

- [The baseline](design/baseline.md)
- [The accuracy benchmark](design/accuracy-benchmark.md)
- [Realistic tasks and fair baselines](design/fair-baselines.md)
- [Data-rich tasks, and a peer with a refitted classifier](design/main-tasks.md)
- [Image tasks that are hard to overfit](design/harder-image-tasks.md)
- [Accuracy by algorithm, and 200 random federations](design/accuracy-by-algorithm.md)
- [The comparison with Flower](design/flower-comparison.md)
- [Fault testing](design/fault-testing.md)
- [Recorded runs of the fault tests](design/recorded-fault-runs.md)
- [A month in one test](design/scenario-test.md)
- [What the code assumes about its libraries](design/library-assumptions.md)
- [Design review](design/design-review.md)
- [Where the manual contradicted the promises or itself](design/contradictions.md)
