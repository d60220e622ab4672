"""The ClientApp. The two train functions differ in the lines that an existing app changes."""

import task
import torch
from flwr.app import ArrayRecord, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp

import fedmerge.flower

app = ClientApp()


def train_with_fedavg(message, context, model, loader):
    model.load_state_dict(message.content["arrays"].to_torch_state_dict())
    optimizer = torch.optim.SGD(model.parameters(), context.run_config["learning-rate"], momentum=0.9)
    task.train_model(model, loader, optimizer, torch.nn.functional.cross_entropy)
    return ArrayRecord(model.state_dict())


def train_with_fedmerge(message, context, model, loader):
    member = fedmerge.flower.Member(message, context, model, loader)
    optimizer = torch.optim.SGD(model.parameters(), context.run_config["learning-rate"], momentum=0.9)
    member.attach_optimizer(optimizer)
    task.train_model(model, loader, optimizer, member.compute_loss)
    return member.finish_round()


@app.train()
def train_round(message, context):
    partition_id = context.node_config["partition-id"]
    torch.manual_seed(1000 * message.content["config"]["server-round"] + partition_id)
    loader = task.create_loader(context.run_config["seed"], partition_id)
    train = {"fedavg": train_with_fedavg, "fedmerge": train_with_fedmerge}[context.run_config["strategy"]]
    arrays = train(message, context, task.create_model(), loader)
    metrics = MetricRecord({"num-examples": len(loader.dataset)})
    return Message(RecordDict({"arrays": arrays, "metrics": metrics}), reply_to=message)
