"""The ServerApp. docs/member/flower.md has the commands that run it."""

import task
import torch
from flwr.app import ArrayRecord, MetricRecord
from flwr.serverapp import ServerApp
from flwr.serverapp.strategy import FedAvg

import fedmerge.flower
import fedmerge.torch

app = ServerApp()


@app.main()
def run_rounds(grid, context):
    config = context.run_config
    torch.manual_seed(config["seed"])
    model = task.create_model()
    options = {"min_train_nodes": config["node-count"], "fraction_evaluate": 0.0}
    if config["strategy"] == "fedavg":
        strategy = FedAvg(**options)
    else:
        spec = fedmerge.torch.derive_spec(model, torch.randn(2, task.FEATURE_COUNT))
        strategy = fedmerge.flower.MergeStrategy(spec, **options)

    def evaluate_model(server_round, arrays):
        model.load_state_dict(arrays.to_torch_state_dict())
        accuracy = task.measure_accuracy(model)
        print(f"Accuracy of {config['strategy']} after round {server_round}: {accuracy:.4f}", flush=True)
        return MetricRecord({"accuracy": accuracy})

    strategy.start(grid, ArrayRecord(model.state_dict()), config["round-count"], evaluate_fn=evaluate_model)
