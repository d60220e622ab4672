# Moving a node's bytes off its event loop

## Problem

One event loop encrypted, parsed and copied every byte of a node ([transfer-limits.md](transfer-limits.md)). On 15 nodes of 8 cores in three zones, 60 uploads of 140 MB
took 28 to 37 s against a limit of 12. On a later set of machines they took 84 to 101 s: one machine was three times slower per byte, its heartbeats shared the saturated loop,
and its peers repeated their writes. Plain TCP moved the same bytes there in 5 to 15 s.

## Options

| Option | Assessment |
| --- | --- |
| TLS on threads | Python returns one record of 16 KiB per call, so a thread takes the GIL 64 times per MB. |
| Kernel TLS | The machines' kernels lack it. |
| Processes that end TLS and HTTP, with bodies in shared memory | Not built. It needs a second HTTP server and client, a protocol for admission and cancellation, and a lifetime for each shared buffer. New shared memory also costs a page fault per 4 KiB in each process. |
| Processes that end only TLS, with plaintext on a Unix socket | Handlers, limits and timeouts stay as they are. Built first: the loop kept over half of its time, for four copies of each received byte. |
| **The same, and threads move the plaintext** | Chosen. Without TLS records, one blocking system call moves a whole chunk, so the GIL is taken once. |

aiohttp's parser must still find the end of a body that it does not see. It gets as many zero bytes instead, which needs only public methods, costs one copy within the
CPU's cache, and keeps its counters and read timeouts working. A framing error cannot store wrong bytes, because every chunk is hashed.

The node keeps accepting connections and keeps each TCP socket. So connection limits, client addresses and socket options needed no change, and a paused node completes no handshake.

The relays start after 32 MiB of large bodies. One takes 0.07 CPU s to start and 7 MB of private memory, which a node of small models never spends.

## Each step

`python -m benchmarks.transfer --nodes 4 --members 4`, on 32 cores that other work shared. These are single runs. The load changes the CPU time per byte by up to a half, so each row names it.

| Step | Load average | Loop, s/GB uploaded | Loop, s/GB downloaded |
| --- | --- | --- | --- |
| 5e0e948d | 29 | 8.2 | 2.2 |
| Relays, with copies on the loop | 29 | 5.3, 4.3 | 1.3, 1.0 |
| Threads for bodies, in pieces of 512 KiB | 35 | 2.5, 2.4 | 0.8, 0.8 |
| A replica is one write, and a download's piece has 1 MiB | 23 | 1.5 | 0.5 |
| The socket stays blocking (below) | 60 | 1.7, 1.7, beside 8.1 for 5e0e948d | 0.9, 0.9, beside 2.4 |

All steps, alternating with 5e0e948d, with `--layers 16` at a load average of 100 to 200:

| | Loop, s/GB | Node and relays, s/GB | Slowest health request, s |
| --- | --- | --- | --- |
| Uploads, before | 10.0, 8.9, 8.0 | 16.1, 14.7, 13.8 | 0.60, 0.26, 0.15 |
| Uploads, after | 2.2, 1.6, 1.8 | 15.1, 13.9, 15.0 | 0.14, 0.14, 0.08 |
| Downloads, before | 3.0, 2.6, 2.7 | 4.2, 3.7, 3.8 | 0.34, 0.21, 0.09 |
| Downloads, after | 1.0, 0.9, 0.9 | 4.6, 4.3, 4.4 | 0.09, 0.05, 0.04 |

On 15 nodes in three zones, 7a65e35d has the first four steps, and an SDK that sends whole chunks at 30 ms. Its uploads took 19.1 and 17.5 s, and its downloads 7.6 and 8.4 s, with
loops that were 36% busy. Those were other machines than the ones above, and the two changes were not timed apart there.

**Costs.** A download takes an eighth more CPU time in total. A trivial request on a relayed connection took 0.59 to 0.71 ms instead of 0.45 to 0.47, and 2.9 to 6.5 ms instead of 0.8 to 1.2
at the 99th percentile, at a load average of 140.

**A wrong assumption.** The first version set the Unix socket to blocking once. libuv resets that whenever it starts to poll a descriptor, so each call returned only the
buffered 512 KiB, and the transfers still worked. A test that counts the loop's reads showed it, once a call no longer waited for readability first.

## Serial waits and page faults

| Change | Before | After |
| --- | --- | --- |
| The check of a chunk's upload reads its two records at once, and uses the federation that the authentication read | 5 consecutive round trips to the metadata store | 2 |
| A commit fetches only the block of the class names, and hashes it | A chunk of up to 16 MiB | The names |
| A commit compares a replica's checksums in parts of 1 MiB | 0.55, 0.45, 0.43 s/GB | 0.26, 0.26, 0.24 |

The first two are counts. Neither was timed on distant machines.

## Left

- **Store and forward** stays. A node forwards only validated bytes, and with 8 chunks of each member in flight, it delays only the last chunk. Not measured.
- **Cold peer connections** cost two round trips each, and their handshakes now run in the relays.
- Every node decodes and plans every upload: 13 ms for a ViT, so 0.8 s of its loop per burst of 60.
- A download still costs the loop two calls to threads per MiB.
- A relay that is stopped, but not killed, is not replaced. Its connections time out.
- A relay spends about 2 s/GB here, of which `libcrypto` has 31% and the kernel 32%.
