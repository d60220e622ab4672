# Serving 1,000 members

**Problem.** Every request needs a linearizable read, and 1,000 members wait for the same publication.

All figures are from `python -m benchmarks.control_plane`: 3 nodes with 2 merge threads each, etcd, a model of
1,386 parameters, diagonal importance without realignment. The 32-core machine was shared, with a load average of
21 to 50, so CPU seconds are steadier than latencies, and both are pessimistic.

## The first version collapsed

With 1,000 simultaneous uploads, all were accepted within 30 s, but the round had not published after 300 s.
The coordinator read the 1,000 replica records with one request each. The connection pools had no limit, so that
opened up to 1,000 TLS connections. The handshakes stalled the event loop, the lease expired, and the next coordinator
did the same. Replica writes had the same fault.

Three changes, measured only together, ended that: acknowledgements then took 10.7 and 13.4 s (median) and
publication 8.1 and 9.6 s.

- All single-key reads of a node go through one batcher. A read joins the next batch and never a running one, so
  it stays linearizable.
- At most 16 transactions and 16 replica checks run at once on a node.
- A process that loses the lease while it runs doubles its lease timeout. Overload can then no longer restart a
  merge forever, whatever its cause. No test provokes this case.

The etcd client and the storage layer have since got their own limits.

## Each change alone

`--members 400 --rounds 2`, all at once; the second round of three alternating runs. Each row removes one change.

| Variant | Node CPU (s) | Last acknowledgement to publication (s) |
| --- | --- | --- |
| All changes | 18.3, 21.0, 17.5 | 3.3, 2.2, 3.1 |
| Without batched reads | 27.9; one run aborted; one not finished in the time given to the comparison | 4.0 |
| Default garbage collection threshold (700 instead of 20,000) | 24.2, 26.0, 22.2 | 4.0, 4.4, 4.3 |
| Federation record parsed for every read | 22.1, 22.7, 19.9 | 3.5, 3.3, 3.9 |

The aborted run got `chunks_missing`, after which the SDK resends and this benchmark does not. Median
acknowledgement times, 4.3 to 7.1 s, did not separate the variants.

**Wrong guess.** The first comparison used round 1 of each run, and showed no gain (85.8 s with all changes, 73.3
and 64.9 s without one). It was one run each, and round 1 also loads the kernels, so it was repeated as above.

## Long polls

A node polls each federation record every 50 ms while any request waits, and evaluates the waiters' conditions on
it. A woken request reads the record again, which also checks its token again. An etcd watch would save the
idle reads and up to 50 ms, but SQLite has none, and a watch on an isolated node stays silent where a read fails.

## Result and what is left

`--members 1000 --window-seconds 30`, three rounds: 99% of acknowledgements within 0.68, 0.63 and 0.78 s;
publication 9.6, 7.5 and 10.4 s after the last one; all members had seen it 0.9, 0.6 and 0.7 s later. With a window of
20 s, under the profiler, the 99th percentile was 3.3 s. Three nodes thus sustain 30 to 50 members a second here,
and a burst of all 1,000 takes over 10 s.

The profile is flat: HTTP and TLS overhead of the many small calls, with no function of fedmerge above 5%. More
nodes or fewer calls per upload are the remaining levers. [small-uploads.md](small-uploads.md) continues with a single request for an update that
has one chunk.
