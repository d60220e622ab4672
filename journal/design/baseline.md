# The baseline

Commit `95b01912cc49f8b595b7ec9351f06536d6b30c71`, tagged `baseline`, is the first on which the whole main job was
seen to work. Its default importance is `diagonal`. The parts were built side by side, so it already holds first
versions of Kronecker importance, realignment and repair.

All figures come from one 32-core Zen 5 machine that other work kept at a load of 42 to 50, one run each. They
show that the criteria hold; speed comparisons run this commit again, alternately with the newer one.

| Check | Result |
| --- | --- |
| `fedmerge demo`, shared start | Rounds 1 to 4: 45.6, 67.4, 74.9, 79.2%. FedAvg 71.6%, best member 43.0%, pooled 93.2%. |
| `fedmerge demo --init independent` | 27.6, 59.2, 71.4, 78.2%. FedAvg 63.5%, best member 42.9%, pooled 92.4%. 13.9 s on 8 cores with compiled kernels. |
| Installed from a wheel, and from a `git+file://` URL | Both demos ran, in 47 s and 42 s with kernel compilation, and gave the same four digests. |
| `NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=` | The same four digests from independent starts as with AVX-512. |
| `pytest tests/end_to_end/test_rounds.py tests/merge tests/torch/test_examples.py` | 140 passed: one digest from 2, 3 and 5 nodes, `merge` and `replay`; the coordinator killed after 41 of 60 uploads; delayed and deadline rounds; brute force; a residual network through the cluster beats FedAvg. |
| The three-unit worked example | Right; the test was committed a minute later and run against this commit. |

`python -m benchmarks.round`: 8 members x 604 MB (24 layers of width 2048), 3 local nodes, SQLite, TLS.

| Phase | Value |
| --- | --- |
| First byte to last acknowledgement | 14.5 s (333 MB/s) |
| Last acknowledgement to publication | 23.5 s |
| Download, slowest member | 3.4 s |
| Peak anonymous memory of a node | 1,918 MB |
| Memory of a member beyond its update | 19 MB |
| Digest | `69bf9dbc…49cc`, equal to the offline merge |
