# Sample counts, local merge inputs and proxies

## A member's sample count

Release 0.1.0 counted what one pass of the loader yields. For 300 samples that gave 75 behind a
`DistributedSampler` in a `BatchSampler`, 5,000 behind a `WeightedRandomSampler`, and 256 with `drop_last`, which
also removed the last class of a sorted data set.

| Option | Result |
| --- | --- |
| `len(loader.dataset)` | Wrong for a training split made with `SubsetRandomSampler`. |
| The distinct indices of one pass | Misses over a third of the samples of a sampler with replacement. |
| The union of passes, until one adds nothing | Stopped at 96 of 100 samples in the test's balanced sampler. |
| Rules for torch's samplers; for others, the union until 4 passes add under 0.1% | Chosen. Exact for torch's samplers; the test requires 98 of 100 for the balanced one. |

The count of ignored labels is estimated from the selected samples, because labels cannot be read without loading
their images. Every negative index is ignored, since -1 is as common as -100. That would silently discard one class
of labels -1 and 1, so exactly that set is refused.

## Inputs that change during a local merge

Inputs are memory-mapped, so a write to the file reaches the running tasks.

| Option | Result |
| --- | --- |
| Copy the inputs | Immune, but needs 24 GB of memory or disk for 60 updates of 400 MB. Not built. |
| Compare file times | Misses arrays, and writes through another memory map. |
| Hash again after the merge | Misses a write that was undone. |
| Both, with the file times checked before each tensor is read | Chosen. The early check also avoids most `SIGBUS` exits after a truncation. |

Equal digests mean a repeated update, except in a replay: the cluster accepts equal updates from two members.

## Proxies and loopback

Honouring `HTTPS_PROXY` everywhere would break `fedmerge demo` on a machine with a corporate proxy and no `NO_PROXY`.
Bypassing it for every loopback endpoint would break a local tunnel. So only a proxy on another machine is bypassed.
