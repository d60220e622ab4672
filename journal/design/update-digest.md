# The update digest and the chunk layout

**Problem.** An update needs a digest that ignores file layout and chunking, and each chunk needs a digest that a
storage node checks on write. The node that commits an upload holds almost none of its bytes, yet must know that the
update digest is true. At an estimated 2 GB/s per core, each extra SHA-256 pass over a full-size round (36 GB) costs
18 core-seconds on each side.

**Options** (reasoned, not measured):

| Option | Verdict |
| --- | --- |
| One SHA-256 over the sorted tensors, separate chunk digests | Two passes on the member. The server can verify it only by sending the whole update to one node. |
| One digest per tensor, one chunk per tensor | One pass, but ResNet-50 becomes about 500 requests and fsyncs, and a width-8192 weight is a 256 MiB chunk that a link which drops every minute never completes. |
| Fixed 16 MiB blocks per tensor; a chunk is a list of whole blocks | Chosen. One pass per machine. The committing node derives the update digest and every chunk digest from the descriptor, and a repeated update gets its receipt before any tensor byte is sent. |

16 MiB is one float32 weight of width 2048, so at the main scale the merge maps a tensor from one file with no copy.
It takes 13 s at 10 Mbit/s, which fits between drops a minute apart when the SDK uses one stream.

**The model file's writer is ours.** The safetensors library validates every file that we read, but a model digest
must replay in later releases, and we do not want that to depend on the library's byte layout. Its NumPy reader also
copies each tensor, so we map the validated file ourselves.

**Unknown metadata keys are outside the digest.** Writers add keys such as `format`. If the digest covered them,
saving an update again with another tool would let it be counted twice.
