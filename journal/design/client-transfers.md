# SDK transfers: stream count, memory and start-up

All figures are from `python -m benchmarks.client.transfer` against 3 local nodes, with a load average of about
50 on 32 cores. Wall times are therefore pessimistic, and single runs are marked as such.

## Streams on a link that drops

A fast link needs several streams. But streams share a slow link, and a drop discards every unfinished chunk: 8
chunks of 16 MiB take 107 s at 10 Mbit/s, so none survives a drop every minute.

201 MB update, 10 Mbit/s, all connections closed every 60 s, one run each:

| Policy | Upload |
| --- | --- |
| 8 streams | Not finished when it was stopped after 480 s |
| Adaptive | 208 s, 255 MB sent; the link's limit is 161 s |

That first policy started with 2 streams, doubled them after a part that took under 10 s, and removed one after
a part that took over 20 s. An interruption reset it to one stream and halved the ceiling. Without the ceiling,
a link that is fast but drops often would grow back to a count at which nothing finishes.

The remaining 27% is the unfinished chunks of three drops. Resuming inside a chunk would need partial chunks on
the nodes, which is not worth that state. A download does continue inside a range: the 134 MB model took 110 s,
with 135 MB received, across two drops.

## Streams on a link with loss

That policy took a slow part for a saturated link. With delay and loss, TCP limits each connection instead, so it
ended at one stream where eight were needed. And an outage of 30 s closed every connection, through the client's
`TCP_USER_TIMEOUT` of 20 s and the node's stall timeout of 30 s, so no chunk ever completed.

These figures are from a throwaway script, at a load average of 40 to 120. The kernel had no netem, so a relay limited
each connection to 170 kB/s, with socket buffers of 128 KiB. For the outages, nftables dropped all packets for 30 s
in every 90. The update has 100 MB, and its largest chunk alone needs 99 s. The runs overlapped instead of alternating.

| Policy | No outage, seconds | Outages, seconds |
| --- | --- | --- |
| By a part's duration, short timeouts | 562, 560, 565 | Fails after 351, three times |
| By goodput, stall timeouts of 120 s | 168, 174, 175 | 144, 324, 237 |
| The same, without the first sample of each stream count (chosen) | 135, 135, 135 | 196, 224, 222 |

The first column shows the gain of the stream count alone. With outages, no byte was sent twice.

- Counting bytes per interval of time failed in the simulation of `tests/client/test_stream_count.py`: progress comes
  in slices of 1 MiB, so the count oscillated, and uploads took 1.38 times the least time. The duration of each
  slice has no such rounding.
- A new stream first fills the socket buffers. Two streams measured 743 kB/s instead of 340, so four seemed useless.
- Eight fixed streams would save the time of the ramp, but never finish on the link of the previous section.
- After an outage, another node can answer a probe first, which looks like a paused node. Requests now get 20 s more.
- The cost: an upload whose connection died silently is repeated after 120 s instead of 20, and holds its buffer on
  the node for that time. Other requests keep the short timeouts.

A link that resets its connections before one chunk completes still makes no progress.

## Download streams

403 MB model, three alternating runs:

| Streams | Seconds | CPU seconds |
| --- | --- | --- |
| 1 | 2.00, 2.15, 1.63 | 1.64, 1.65, 1.31 |
| 4 | 1.62, 1.75, 1.59 | 2.06, 2.14, 2.03 |
| 8 | 1.97, 2.68, 2.13 | 2.56, 3.10, 2.66 |

I expected 8 to win. Python's `ssl` returns one 16 KiB record per call and releases the GIL each time; py-spy put
about 70% of the download's samples in that call. Downloads use 4 streams. About 20% is hashing, which happens twice:
per range, to resume and to retry a corrupt range elsewhere, and for the whole file, because only that digest is
in the manifest chain. Uploads keep 8 streams, since they mostly wait for two fsyncs; they took 0.9 to 1.0 CPU
seconds for 604 MB, and hashing took 0.5 more.

## Memory

Chunks are sent as `memoryview` slices of the update's arrays. Resident memory grew by 1 MB for a 604 MB update
and by 2 MB for a 2.7 GB one, whose largest tensor spans 36 chunks. Downloads added 17 MB.

## Start-up

The command line imports only the invoked command's module, and Rich only for tables. The largest cost was a
dependency: `python -c "import ml_dtypes"` took 0.69 s with version 0.7.0, 0.21 s with 0.6.0 and 0.14 s with
0.5.4, the same as NumPy alone. py-spy showed the time in `PyUFunc_AddLoop`, under its promoter registration.
