"""Clipping and drift correction behind the optimizers that wrap another or keep copies of the weights."""

import numpy as np
import pytest
import schedulefree
import torch

import fedmerge
from fedmerge.torch import recipe
from tests.torch.test_drift_correction import (
    INPUTS,
    LABELS,
    assert_moved,
    create_state,
    create_trainer,
    read_arrays,
)


class Lookahead:
    """Moves the slow weights halfway to the fast ones in every fourth step."""

    def __init__(self, parameters):
        self._inner = torch.optim.Adam(parameters, lr=1.0)
        self.param_groups, self.step_count = self._inner.param_groups, 0
        self.slow_weights = [[weight.detach().clone() for weight in self.param_groups[0]["params"]]]

    def get_slow_weight(self, index, parameter):
        return self.slow_weights[0][index]

    @torch.no_grad()
    def step(self):
        self._inner.step()
        self.step_count += 1
        for index, parameter in enumerate(self.param_groups[0]["params"] * (self.step_count % 4 == 0)):
            parameter.copy_(self.get_slow_weight(index, parameter).lerp_(parameter, 0.5))


class LazyLookahead(Lookahead):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.slow_weights, self.state = None, self._inner.state

    def get_slow_weight(self, index, parameter):
        return self.state[parameter].setdefault("slow", parameter.clone())


class TwoStepOptimizer(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 1.0})
        self.base_optimizer = torch.optim.SGD(self.param_groups)

    def run_second_step(self):
        self.base_optimizer.step()


@pytest.mark.parametrize(
    "create_optimizer",
    [
        Lookahead,
        LazyLookahead,
        lambda parameters: schedulefree.AdamWScheduleFree(parameters, lr=1.0),
        lambda parameters: schedulefree.ScheduleFreeWrapper(torch.optim.SGD(parameters, lr=1.0)),
    ],
    ids=["lookahead", "lazy_lookahead", "schedule_free", "schedule_free_wrapper"],
)
def test_optimizer_with_copies_of_the_weights_keeps_the_whole_correction(create_optimizer):
    model, trainer, start = create_trainer()
    trainer.state = create_state(model, 0.01, 20)
    trainer.start_round(start)
    optimizer = create_optimizer(model.parameters())
    trainer.attach_optimizer(optimizer)
    getattr(optimizer, "train", lambda: None)()
    for _ in range(20):
        (0 * model(INPUTS).sum()).backward()
        optimizer.step()
    getattr(optimizer, "eval", lambda: None)()
    assert_moved(model, start, 0.01)


def test_moments_of_the_gradient_get_no_correction():
    model, trainer, start = create_trainer()
    trainer.state = create_state(model, 0.5, 0.1)
    trainer.start_round(start)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    trainer.attach_optimizer(optimizer)
    trainer.compute_loss(model(INPUTS), LABELS).backward()
    optimizer.step()
    for parameter in model.parameters():
        assert torch.equal(optimizer.state[parameter]["momentum_buffer"], parameter.grad)


def measure_distance(model, start):
    changes = [array - start.model[name] for name, array in read_arrays(model).items()]
    return np.linalg.norm(np.concatenate(changes, None))


def test_two_step_optimizer_is_clipped():
    model, trainer, start = create_trainer()
    trainer.start_round(start)
    optimizer = TwoStepOptimizer(model.parameters())
    trainer.attach_optimizer(optimizer)
    (100 * trainer.compute_loss(model(INPUTS), LABELS)).backward()
    optimizer.run_second_step()
    assert measure_distance(model, start) == pytest.approx(recipe.MAX_GRADIENT_NORM, rel=1e-4)


def test_object_without_step_hooks_is_refused():
    model, trainer, _ = create_trainer()
    combined = Lookahead(model[0].parameters())
    combined.param_groups = [{"params": list(model.parameters())}]
    for optimizer in (combined, model, None):
        with pytest.raises(fedmerge.InvalidInputError, match="has no step hooks"):
            trainer.attach_optimizer(optimizer)
