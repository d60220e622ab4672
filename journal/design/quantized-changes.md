# Changes in 8 bits instead of weights

**Problem.** In a round of 30 ViT members, uploads took 45 s of 96 and downloads 29 s, both bound by bytes.

| Codec, in a throwaway prototype on a fine-tuned ViT | Size | Error of the merged change |
| --- | --- | --- |
| Lossless: difference, byte planes, zstd | 0.64 to 0.71 | 0 |
| **8 bits, a scale per 64 values** | 0.26 | 0.2 to 0.4% |
| 4 bits | 0.13 | 3 to 8% |

## The codec

- **Scales are bfloat16**, so a code times its scale is exact in float32. A fused multiply-add then gives the same bits as two operations.
- **The product is subtracted.** Adding 0 would turn a base's -0.0 into 0.0, and an unchanged row must keep its bits.
- **Blocks end with their row**, so a task decodes any rows, and a row that one member changed stays recognisable as such.
- **Rows pair by index, not by class name**, and rows beyond the base's have the base 0. Every update of valid shapes then decodes, whatever the
  catalog did, and no node reads a base to validate one.
- **A change above half of the tensor's norm stays whole.** That covers reordered units and rows, so no member has to declare them.
- Tensors below 16,384 elements, 16-bit ones, tied ones and buffers stay whole. They save few bytes, or have few bits to spare.

## The merge

One view decodes for all tasks, so a merge of changes equals that of the decoded weights. Each task also reads the base, and keeps its last
tensor, because it needs the same rows for every input. Retention already keeps the base of each accepted upload. If an old base is lost anyway,
the change applies to the current one, which is rebasing with the step 1. Rejecting that input would lose more.

A repeated change is decoded, blinded and sent whole. Its sketch omits the base, which is added only for a comparison.

## Downloads

The guard quantises the best proposal of each layer and scores it again, so the manifest's objective is that of the published bytes. It keeps the exact tensors if the
rounded ones score worse than the plain mean. With diagonal importance that mean is the minimum, so those versions always travel whole. So does the classifier, which
later tasks still change.

The codes are a side output, and so are stored, archived, expired and replayed like the mean step. Nodes also store the whole model, for members without the base, which
adds about a quarter to a version. The small tensors are in the side output too, because each would otherwise cost a request. The client needs no trust in the
change: it verifies the model's digest, and repairs any range from the model itself.

## Measured

| Measurement | Exact | Quantised |
| --- | --- | --- |
| `benchmarks.quality`, `synthetic-mlp`, exchange 4 on seeds 100 and 101 | 87.06, 87.93 | 86.93, 87.94 |
| The same, exchange 12 | 91.35, 91.71 | 91.43, 92.00 |
| `benchmarks.round --width 1024 --members 4 --nodes 3 --threads 1`: an update, with its importance | 112 MB | 37 MB |
| The same, one run on a loaded machine: to the last receipt; CPU time of the run | 2.1 s; 98 s | 0.9 s; 97 s |
| The same, another run: the median download over loopback | 0.49 s | 0.61 s |

Over loopback, decoding and a second file cost a download more than its bytes save, so the gain needs a real link. Not measured:
a round of 30 ViT members, and the bases that nodes exchange in a realigned round. Flower's and JAX's members still upload exact weights.

## Accuracy on more tasks

Two runs that differ in one rounding diverge, by more than the limit of 0.2 point. So `benchmarks.quantized_changes` also merges each round's exact updates
without quantisation, which isolates that round's loss. Figures are quantised less exact, in points.

| Task, seed | Exchanges | One merge: the worst; the sum | Two runs: exchange 4; the last; the mean; the range |
| --- | --- | --- | --- |
| `product-images`, 100 | 12 | -0.03; -0.01 | +0.12; +0.15; -0.03; -0.34 to +0.15 |
| `catalog-small`, 100 | 12 | -0.02; +0.03 | +0.05; +0.01; 0.00; -0.17 to +0.09 |
| `shelf-resnet`, 100 | 12 | 0.00; +0.09 | +0.72; 0.00; -0.11; -0.78 to +0.72 |
| `fashion-cnn`, 100 | 12 | -0.02; -0.08 | -0.16; -0.04; -0.27; -0.75 to +0.13 |
| `fashion-cnn`, 101 | 12 | -0.02; -0.07 | 0.00; +0.01; -0.02; -0.19 to +0.11 |
| `fashion-cnn`, 102 | 12 | -0.02; -0.04 | +0.76; +0.19; -0.07; -1.65 to +1.25 |
| `fine-grained-resnet`, 100 | 3 | 0.00; +0.17 | |
| `absent-members`, 100 | 3 | 0.00; +0.04 | |

**Decision.** The default stays. No merge lost more than 0.03, and no run ended more than 0.04 lower. Single exchanges differ by more, in both directions. The mean over
all exchanges is slightly negative in five of six pairs, and -0.08 overall, which these runs cannot tell from noise. Seeds of `fashion-cnn` end between 79.8 and 83.9.

In the last exchange, 69 to 99% of an update's elements were quantised, and 63 to 99% of a version's. In the first rounds of a small network it is far less,
because the change exceeds half of the norm. `shelf-vit` and `small-images-vit` have no tensor that is large enough. The other tasks, including every pretrained transformer, are not measured.
