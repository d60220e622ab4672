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

The adaptive policy starts with 2 streams, doubles them after a part that took under 10 s, and removes one after
a part that took over 20 s. An interruption resets it to one stream and halves the ceiling. Without the ceiling,
a link that is fast but drops often would grow back to a count at which nothing finishes.

The remaining 27% is the unfinished chunks of three drops. Resuming inside a chunk would need partial chunks on
the nodes, which is not worth that state. A download does continue inside a range: the 134 MB model took 110 s,
with 135 MB received, across two drops.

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
