# Cost and assignment kernels

Matching is 1,440 cost matrices and assignments of size 2048 per pass at full size, and has to give the same
bits on every CPU. Unless stated, times are thread CPU time on one Zen 5 hardware thread of a machine with a
load of 25 to 50 on 32 threads. They vary by up to 2x, and float32 OpenBLAS ran at 55 to 90 GFLOP/s there.

## Quantisation

The prototype scaled each row so that its sum of squares stayed below 2²⁴, which made float32 BLAS an exact
fallback. I used one scale per unit and block of 256 features instead. 256 · 127² is below 2²⁴ by itself, so
any row length works at the full 8 bits, and a Fisher outlier spoils one block rather than the row. Three
rearrangements cut work or error:

- Σ r² is a constant per column, so the squared term multiplies F̂, not 1 + F̂. The 1 cannot be rounded away.
- With Kronecker importance that term has rank 1 and needs no GEMM: 59 ms against 107 ms per tensor.
- Features are balanced by √(1 + mean F̂), estimated from 64 units, instead of a full pass over both operands.

The chosen assignment cost 0.0002 to 0.0006% more than SciPy's on float32 costs for generated weights, and
0.0011% more for two MLPs of width 2048 trained from independent starts.

Freivalds' test runs once per process, not per product. The integer sums never leave the registers, and a
wrong instruction selection is wrong every time.

## GEMM

A 4 x 64 tile lets both operands share one packed layout. Gop/s at n = 2048, K = 4096:

| Kernel | In cache | Full size |
| --- | --- | --- |
| `vpdpbusd` (prototype roofline 858), bands sized for L2 | 747 | 390 |
| `vpdpbusd`, bands sized for L3 | 703 | 463 |
| AVX2 `vpmaddwd`, panels of 64 units | 110 | 58 |
| AVX2, contiguous strips of 16 units, bands sized for L3 | 144 | 140 |

Wrong guess: I took the portable kernel for a fallback that only had to be right. The first benchmark machine
that I got ran the same step 3 to 4 times slower than this one, with float32 GEMM about as fast. The next was a
Zen 3, without VNNI. The assembly was already ideal. The layout was not: a 16-unit tile read one cache line
in four, so it used a quarter of the L1 sets, and a band held a single panel. I changed both together; the
in-cache column shows the strips alone.

`vpmaddubsw` would be up to 1.6x faster on AVX2 by instruction count, but only without saturation at 7 bits,
which every CPU would then have to use. Not built.

Per 4 M elements, packing takes 1.4 ms, scaling 0.5 to 1 ms, and gathering a tile 3.4 to 7.2 ms. Numba turns
LLVM's SLP vectoriser off, so a short loop with a constant count is unrolled and stays scalar. A 32-lane row sum
made the distance kernel take 5.9 ms in cache; folding halves took 2.8 ms.

## Assignment

SciPy needs 3 to 6 s at n = 2048 from independent starts. Milliseconds for the auction phases and the exact
finish, as means over four matrices each; ε is divided by 5 per phase and given relative to the mean slack:

| Initial prices | First ε | Phases | Generated | Trained MLPs |
| --- | --- | --- | --- | --- |
| 0 | 0.2 | 7 | 146 | 45 |
| 0 | 1 | 6 | 89 | 47 |
| 0 | 4 | 7 | 60 | 36 |
| 0 | 4, divided by 3 | 9 | 76 | 61 |
| Equal column means (chosen) | 0.2 | 7 | 43 | 34 |
| Equal column means | 1 | 6 | 49 | 35 |
| Equal column means | 4 | 7 | 92 | 41 |
| Equal means over the cheaper half of the rows | 0.2 | 7 | 81 | 63 |

The first phase took 106 of those 146 ms: every row wants the units of small norm. Levelling the columns
removes that contest (2 ms). Augmenting paths for 4 n scans before the auction never finished a hard instance
and wasted 9 to 22 ms, so the budget is n scans. The exact finish costs 2 to 5 ms.

## The GIL

On a loaded machine, a call that releases the GIL for less than about 0.1 ms does not scale at all: eight
threads validated a tensor in 1 MB slices no faster than one (6.2 against 4.2 ms), while one long kernel call
scaled 6.5x. Validation took 10 s of a full-size merge on 32 threads, the same for 25 and for 36 GB. So
validation now takes 16 MB slices, and the whole assignment is one compiled call.

## One core per task against several

A match splits the rows of its cost matrix over idle cores; each band packs the reference again, and the
assignment stays serial. One refinement step at width 2048, diagonal importance, Zen 3, medians of three:

| Cores | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Milliseconds | 583 | 337 | 249 | 185 |

Eight cores give 3.2x, so splitting wastes work. A task therefore borrows only cores that are idle, which is
the case in the first batches of 1, 2 and 4 members. On the same CPU, the step took 745 ms before the strips.

## Candidate lists in the auction

A bid scans a row of 8 kB from main memory. Keeping each row's best column of 64 residue classes, with a bound on the others, gives the
same bids without a scan while the bound holds (`experiments/alignment-kernels/candidate_auction.py`). But all prices rise together: 24,000
of 52,000 bids still needed a scan, and an assignment took 285 ms instead of 121. Prefetching the next bidder's row gave 111 ms, and was kept.
