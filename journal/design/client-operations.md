# Single operations: start-up, downloads and the model cache

`python -m benchmarks.client.features` times each feature through the SDK, the command line and curl, beside the
limit of its slowest resource. The figures in this entry are diagnostic: they come from a 32-core machine that
other work kept at a load of 28 to 48. docs/reference/performance.md has those from an idle one.

The first table, with a 134 MB model, ranked the gaps: every command paid 0.8 to 1.1 s before it did anything,
`federation create` with an initial model took 5.5 times its limit, the single-request upload 4.1 times, and a
download 2.7 times. `inspect` and creating 1,000 members were at their limits, and a replay costs what its merge
costs.

## Command start-up

`fedmerge status --json`, four alternating runs:

| Version | Seconds | User CPU seconds |
| --- | --- | --- |
| Before | 0.86 to 1.05 | 2.47 to 2.55 |
| Without NumPy | 0.60 to 0.81 | 0.56 to 0.70 |
| Also `gc.freeze()` at exit | 0.47 to 0.57 | 0.37 to 0.49 |

- The protocol's schemas imported NumPy only for dtype names and item sizes; those are now in
  `formats/entries.py`. I expected 0.2 s from `-X importtime`, and missed the larger cost: OpenBLAS starts one
  spinning thread per core at import, about 1.4 CPU seconds here.
- Wrong guess: that the collector slows the imports. `gc.disable()` alone gave 0.77 to 0.94 s against 0.80 to
  0.87 s. The time was in the collections at interpreter exit, which no import profile shows.
- The rest is pydantic, Typer and urllib3, in similar shares. Removing it would mean a second, unvalidated
  parser of responses, for a few tenths of a second in a round of days. Not done.

## Downloads

A download hashed every byte twice, and the second pass started after the last byte. It now hashes the file once,
in order, while later ranges arrive. The ranges' own digests are used only to resume, and to find the corrupt
range after a mismatch.

- That needs ranges to arrive roughly in file order. Consecutive ranges were on the same node, and the SDK
  alternates between nodes, so the first third of the file finished last. A model's ranges now take their ring
  positions in shuffled order.
- A streamed hash no longer covers whatever is in the file at the end. So the SDK refuses a response that is
  longer than its range, and a range list with a gap. Both have tests against a server that sends them.
- `recv_into` now fills a large buffer in one loop, instead of returning each 16 KiB record through five Python
  frames.

403 MB model, shuffled positions, four alternating runs:

| Version | Seconds |
| --- | --- |
| Before | 1.52 to 1.74 |
| One overlapped hash | 1.37 to 1.53 |
| Also the read loop | 0.85 to 1.08 |

The read loop alone, in an earlier series of three runs, gave 1.00 to 1.19 s against 1.10 to 1.73 s, and cut
voluntary context switches from 14,000-20,000 to 5,500-7,600: the streams were handing the GIL to each other
after every record. With the loop, 8 streams were still slower than 4 (1.35 to 2.09 s), and 2 were about equal.
Four stay, for links where one stream is the limit.

## Initial models and single-request uploads

The node wrote each piece of a request body in its own thread call, hashed an initial model before storing it,
and read it back for validation one chunk at a time. It now writes 1 MiB per call, hashes while it stores, and
reads four chunks at once. I did not measure these three alone, and one loaded run before and after (5.9 s and
5.8 s for 403 MB, on a cluster that had just started) shows no gain. The stages still run one after another:
receive, store, read back, validate. A federation is created once, so I left that.

## The model cache

The state directory grew by one model per round, 83 GB a year at 400 MB and four rounds a week.

| Policy | Problem |
| --- | --- |
| Keep the latest version | The training recipe also reads its base, and `create_update` reads the path days later. |
| Delete by age | A member that trains longer than the age loses its base to another process's download. |
| Keep the last N | `[client.download_model(n) for n in range(10)]` would return paths that no longer exist. |

The policy combines the last two: a model is deleted only if it is not among the four most recently returned and
has not been returned for 24 hours. The cluster never deletes a model, so a wrong eviction costs one download.
