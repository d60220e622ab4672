# What the papers contribute

Only the parts named in the second column were read: abstracts, the opening of one paper, and secondary
summaries. No figure below is a measurement of this project.

| Work | Read | Taken from it | Left out |
| --- | --- | --- | --- |
| Matena and Raffel, *Merging Models with Fisher-Weighted Averaging*, NeurIPS 2022 | Abstract, papers.nips.cc | Each model stands for a Gaussian whose precision is its Fisher, and the merge maximises their product. A plain mean is the isotropic case, which is what damping moves toward. | It merges models of one initialisation, so it needs no alignment. |
| Jhunjhunwala, Wang and Joshi, *FedFisher*, AISTATS 2024 | Abstract, research.ibm.com | The same view for federated learning in one round, with a diagonal and a K-FAC Fisher. Its error bound shrinks with the width of the network. | One round only. Constants that are right for one round drift over four; see [merge-accuracy.md](merge-accuracy.md). |
| Liu and others, *FedLPA*, arXiv 2310.00339 | Abstract and a summary, liner.com | A block-diagonal Fisher makes the merge one convex problem per layer, with no server data. That is the reason why a layer is one task. | The blocks between layers. The oracle experiments show that they hold most of the first round's loss. |
| *Federated Learning with Matched Averaging* (FedMA) | Abstract, sciencegate.app | Hidden units are matched before they are averaged, channels for convolutions. | It builds the model layer by layer; here a round is one exchange. |
| *Git Re-Basin*, arXiv 2209.04836 | A summary, wrk.skn.sh | Weight matching, one linear assignment per layer until nothing changes, is its best trade-off and needs no data. | Activation matching and the learned permutation, which need data. |
| Jordan and others, *REPAIR*, ICLR 2023 | Abstract and start of the introduction | Averaging aligned networks shrinks the variance of activations in every layer, and rescaling the pre-activations repairs much of the loss. | It measures the statistics on data. Here they are predicted from the members' input moments. |

OTFusion and FedFiOT were not opened. The three-unit example in `tests/merge/averaging/test_kernels.py` reached
this project second-hand, attributed to FedFiOT.

The common gap: all of them take each layer's inputs in the merged model to be those of the member's own model.
