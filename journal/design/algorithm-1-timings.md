# Timings of algorithm 1

These figures led to [task processes](task-processes.md). Tasks then ran on threads, and no row was repeated since.

## Other starts and faults

These runs, and those of the next two subsections, are of algorithm 1 at commit `b7e9383` or, with a fault, `696872f`;
they ran their tasks on threads, and have not been repeated. They used other machines of the same sizes, with 12 for the members. Each
row is one run, and a run with a fault gave the digest of the same inputs without it. They predate the merge's second
check of its inputs, as do the rounds against Flower and the `baseline` tag.

| Seconds | First byte to last acknowledgement | From there to publication | Total | Slowest download |
| --- | --- | --- | --- | --- |
| Kronecker, shared start, two seeds | 31.4, 26.4 | 19.0, 16.1 | 50.4, 42.4 | 7.9, 8.8 |
| Diagonal, shared start | 36.6 | 14.0 | 50.6 | 8.5 |
| Kronecker, independent starts, `--realignment-count 0` | 33.4 | 41.6 | 75.0 | 11.9 |
| Kronecker, independent starts, with realignment (target: 30) | 31.2 | 81.9 | 113.1 | 9.2 |
| Kronecker, first seed; a machine destroyed in the burst | 33.2 | 21.6 | 54.8 | 13.9 |
| Kronecker, second seed, on the remaining 15; another destroyed in the merge | 40.4 | 31.5 | 71.9 | 13.1 |

| Phase | Lower bound at those machines' median of 206 MB/s | Measured over bound |
| --- | --- | --- |
| Storing Kronecker updates | 3.3 GB received per node: 16 s | 1.6 to 2.0 |
| Storing diagonal updates | 4.5 GB received per node: 22 s | 1.7 |
| Downloads | 1.5 GB sent per node: 7.3 s | 1.1 to 1.2 |

- Independent starts miss both targets. Matching is a wavefront through 24 layers and six batches, which keeps about a
  third of the cores busy for 21 s, and the aligned candidate is solved after it.
- Losing a machine in the burst made the round 1.09 times as long. The run that lost one in the merge took 1.69 times
  as long, against a target of 1.3. It was already short of the first machine, and half of its delay was in the upload.
- A node's peak memory, apart from the page cache, was 3.5 GB from a shared start, 4.3 GB from independent starts and
  4.2 GB with a fault, against a target of 4 GB. The SDK used 13 MB beyond its update.

## From 4 to 16 machines

With 16 members, which fit the disks of 4 machines; seconds from the last acknowledgement to publication. Both
cluster sizes gave the same digest.

| | 4 machines | 16 machines | Speed-up (target: 3.2) |
| --- | --- | --- | --- |
| Kronecker, shared start | 18.4 | 9.0 | 2.0 |
| Diagonal, independent starts, no realignment | 27.2 | 17.6 | 1.5 |

A layer is solved on one node, so 24 layers take six turns on 4 machines and two on 16. Building the graph and
collecting and storing the model take about 4 s on any number of machines, and the matching wavefront is sequential.

## Many members

Every member is a process, and all upload in the same instant. No update was lost or counted twice.

| Members and update | Nodes | Upload to receipt, 99th percentile, s | Last receipt to publication, s | Peak node memory, GB |
| --- | --- | --- | --- | --- |
| 1,000 x 0.15 MB, Kronecker, four rounds (targets: 2 and 3) | 16 | 6.7, 4.1, 5.9, 5.1 | 10.1, 12.0, 13.0, 11.9 | |
| 600 x 9.5 MB, diagonal | 4 | 53.6 | 18.2 | 3.0 |
| 600 x 8.6 MB, Kronecker | 4 | 45.3 | 37.8 | 5.3 |

Both targets for 1,000 members are missed. The burst shares 48 cores among 1,000 member processes; spread over 30 s,
uploads take [under a second](../../docs/internals/rounds.md#measurements). A layer's task fetches 1,000 chunks with one request each. The
Kronecker merge holds all members' factors of each running layer, so its memory grows with the member count.

## One machine: a round against the `baseline` tag

```sh
git worktree add ../baseline baseline
python -m benchmarks.round --importance kronecker
(cd ../baseline && PYTHONPATH=$PWD/src python -m benchmarks.round --importance kronecker)
```

| Seconds | Diagonal, baseline | Diagonal | Kronecker, baseline | Kronecker |
| --- | --- | --- | --- | --- |
| Size of an update, MB | 604 | 604 | 433 | 439 |
| First byte to last acknowledgement | 11.8 (7.6-12.9) | 9.6 (9.4-9.9) | 7.7 (6.5-9.0) | 7.2 (6.9-9.7) |
| Last acknowledgement to publication | 30.2 (24.6-31.8) | 4.6 (4.4-5.6) | 19.8 (17.9-24.9) | 9.9 (9.8-12.2) |
| Slowest download | 3.1 (2.7-4.6) | 2.6 (2.1-4.8) | 2.8 (2.7-3.3) | 2.4 (2.4-2.5) |
| Whole round | 47.0 (35.1-47.9) | see above | 30.9 (27.1-36.8) | see above |
| Speed-up of the whole round | | 2.8 | | 1.6 |

The gain is in the merge; the upload times overlap. Each commit gave one digest per importance kind in all three
runs, and the two commits' digests differ. The first run of `cdcc49b` was compared with an offline merge; the other
runs used `--check manifest`.

## One machine: `fedmerge merge`

```sh
TMPDIR=/dev/shm python -m benchmarks.merge    # --members, --width, --layers, --model resnet-50|vit-b-16, --profile
```

Commit `c8063ec` on 32 vCPUs of an AMD EPYC (Zen 3: AVX2, no VNNI), with the inputs in memory. The time covers the
whole command: start-up, hashing, validation, the merge and the output file. Shared starts use the default settings,
and independent starts `--realignment-count 0`. Peak memory excludes mapped files. Other tenants loaded the host:
the vCPUs waited for 0.5% to 49% as long as they ran, so the ranges are wide.

Full size, shared start, three runs each. The first two rows alternate with the `baseline` tag, whose Kronecker
merge was run with 8 members only and has a different digest by design.

| Importance and members | Baseline, s | Current, s | Speed-up | Baseline, GB | Current, GB |
| --- | --- | --- | --- | --- | --- |
| Diagonal, 60 | 65.0 (55.2-85.8) | 20.2 (18.2-21.2) | 3.2 | 2.7 | 1.5 |
| Kronecker, 8 | 21.8 (20.2-29.2) | 13.3 (11.4-13.9) | 1.6 | 5.7 | 5.1 |
| Kronecker, 60 | | 60.3 (57.4-91.3) | | | 10.9 |

Other cases, one run each. An empty cell was not measured, and † marks a figure for the earlier commit `f528d86`.

| Model | Members | Diagonal, shared | Kronecker, shared | Diagonal, independent | Kronecker, independent |
| --- | --- | --- | --- | --- | --- |
| Full size | 60 | see above | see above | 173 s, 2.5 GB (116 s †) | 170 s, 15.3 GB † |
| ResNet-50 | 10 | 7.8 s, 1.2 GB | 16.3 s, 1.8 GB ‡ | | |
| ViT-B/16 | 10 | 8.7 s, 0.9 GB | 25.9 s, 3.7 GB ‡ | | |
| 3 layers of width 8192 | 10 | 10.7 s, 2.1 GB | 39.5 s, 10.0 GB | | |
| 3 layers of width 1024 | 10 | 2.0 s, 0.2 GB | 3.4 s, 0.5 GB | 3.3 s, 0.3 GB | 5.4 s, 0.8 GB |
| 3 layers of width 256 | 10 | 1.2 s, 0.1 GB | 1.6 s, 0.1 GB | 1.4 s, 0.1 GB | 1.9 s, 0.1 GB |
| 3 layers of width 256 | 100 | 1.7 s, 0.1 GB | 2.7 s, 0.3 GB | 2.2 s, 0.1 GB | 5.0 s, 0.4 GB |
| 3 layers of width 256 | 1,000 | 5.0 s, 0.1 GB | 16.4 s, 1.9 GB | 11 s, 0.2 GB † | |

‡ Commit `068e07b`, with 30 threads on another machine (Zen 5) that was also running tests.

The target is 60 s for 60 members at full size on 32 cores.

- Diagonal importance from a shared start meets it in every run.
- Kronecker importance from a shared start met it in one run of three. It adds the conjugate-gradient solve over
  every member's factors, and its memory grows with the member count.
- Independent starts miss it by a factor of 2 to 3. Every layer of every member needs cost matrices and assignments,
  and at `f528d86` the cases that missed kept only 11 to 19 of the 32 cores busy. The 173 s run was on a loaded host;
  the two commits were not run alternately, so it neither shows nor excludes a regression.
