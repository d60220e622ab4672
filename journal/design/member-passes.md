# The forward passes of `finish_round`

**Problem.** `finish_round` took a ViT-B member on 8 cores 451 to 611 s. Its 2 x 2,048 reference samples of 35 GFLOP need 190 s at those machines' median GEMM rate.

The figures here are from throwaway scripts on a Xeon with a load average of 50 to 130, on the pretrained ViT-B/16 and DINOv2-S, with 32 to 96 samples.

## Where the time goes

One pass takes 0.55 CPU s. The profiler gives the matrix products 79%, attention 9%, the copies of the biases 4%, and GELU, normalisation and additions 7%. Attention is
already fused, and no pass records gradients. The products run at 72 to 90 GFLOP/s per core. So on this CPU the pass is within 1.3 times its float32 arithmetic, and only
fewer products can gain much.

## Changes

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The base's pass reuses the outputs of unchanged modules | DINOv2-S with 2 of 12 blocks trained, CPU s for 36 samples, with the smaller batches | 15.1, 14.1, 14.9 | 8.8, 7.3, 9.1 |
| Batches of 13 instead of 32 | Three blocks of ViT-B on 8 threads, thousands of page faults for 96 samples | 1,006, 772, 761 | 49, 127, 113 |
| | The same, CPU s | 28.8, 28.3, 30.5 | 28.4, 29.3, 28.8 |
| A late member's first update has no reference features | Reference samples that each model runs | 4,096 | 2,048 |

**Unchanged modules.** The features were bit-identical. The class statistics use the same two passes, often on far more samples. A skipped module must reach no changed tensor and get
equal arguments, which is checked in each batch: a router can send the example past a trained expert. Side effects are checked once, on the example. Adapters in every block leave nothing to skip.
Reusing single torch calls would also cover a model without modules, but would keep every activation of the prefix.

**Batches.** At 32 samples an activation has 77 MB, which glibc maps anew for each operation: about 300 GB of new pages in a `finish_round`. That gained no CPU time here, where a fault takes 2.5 µs.
It was kept for the virtual machines of the full-size runs, whose faults are expensive, and has not been measured there. On one thread, batches of 4 and 2 took 10% and 25% longer than those of 32.

**A late member** saves an update for its own base before any request, and then replaces it. The polls during the training now tell whether that will happen, so `iterate_rounds` polls too if the backbone is large.
If the request for the newer version fails, the first update gets its features after all. Only a crash between the two leaves an update without them, which the merge treats like a JAX member's.
Importance and class statistics are still computed twice, and so is everything if the version appears after the last poll.

## Rejected

| Option | Figures |
| --- | --- |
| Autocast to bfloat16 | With AMX, the products are 3 times faster. The features' relative error is 0.50%, against 0.17% from their storage, and the effect on the merge is unknown. Three split products would gain nothing. |
| oneDNN instead of MKL | 62 to 86 GFLOP/s against 72 to 90. MKL may be the cause of the factor of 3 on the AMD machines; `experiments/member-passes/compare_products.py` has not run on one. |
| Only the class token in the last block | By arithmetic 7%, but it needs the model's graph. |
| Faster checksums of the parameters | They take 0.24 CPU s for ViT-B, twice per round. |
| Generating the inputs in another thread | A file's sample takes 3.6 ms, against 1,100 for its passes. |

## Left

All members compute the same features of the base, which is half of the passes. A version could publish them, in 3 MB, if its merge ran the pass. That changes the protocol, and
on the default inputs a pretrained network's merge runs no full pass.
