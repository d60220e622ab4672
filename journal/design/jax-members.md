# Members in JAX and Keras

**Problem.** The manual sent other frameworks to `Update.from_arrays`, which makes a diagonal update. A default federation refused it with
`wrong_importance`. The parts in `fedmerge.importance` sufficed for Kronecker factors only if the user wrote a backward pass that exposes each layer.

**Getting each layer's inputs and output gradients.** Only the last option was built.

| Option | Assessment |
| --- | --- |
| Accept diagonal updates in a Kronecker federation | Needs a new merge algorithm, and such members would still lack class statistics. |
| Convert the weights to a PyTorch copy of the model | Two implementations of one model, and PyTorch as a dependency. It is what a team can do without this package. |
| Taps that the user adds around each layer | Impossible inside a library's layers. The user must unfold convolutions in the spec's column order, and a mistake is silent. |
| Factors from per-sample weight gradients, as in Shampoo | Needs no taps, but is another estimator than the PyTorch members', and has no input mean. |
| **Interpret the jaxpr** | Chosen. It finds each `dot_general` and convolution whose operand is a rearranged weight. The same rearrangement, applied to the weight's element indices, gives the order of the units, and proves that the product has the layer's form. It needs no knowledge of Flax or Keras. |

The price is a dependency on `jax.extend.core`, and no support for `lax.scan` over stacked layers. A function that does not fit is refused in
`start_round`. The first version scored the published model before that check, so a wrong `apply` could have voted to withdraw a good version; a test found that.

A BatchNorm that the merge folds needs the gradient at its own output. In evaluation mode that is the convolution's, divided by γ / σ. A channel with γ = 0 gets 0.

**Result.** On a network with a convolution, a BatchNorm, a channels-last flatten and a LayerNorm, the input factors equal PyTorch's within 0.1%. The output
factors and the Fisher agree within 15%, with other random probes. Federations of PyTorch, mixed and JAX members differ by at most 0.1 point in each of four
rounds (`benchmarks/jax_member.py`, three seeds). That task is easy, at 95.7%, so it shows equivalence and no more.

`MemberState` and `DriftState` moved to `fedmerge.member`, so both frameworks share the durable upload and the drift correction. The JAX member spreads its
correction evenly over `step_count`, because Optax does not expose the learning rate.
