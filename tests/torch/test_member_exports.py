"""After every call of the SDK, the model can be scripted, traced, exported, copied and pickled."""

import copy
import pickle

import pytest
import torch

from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS as KEYS
from tests.torch.stream_training import CENTERS, CatalogFederation, Stream, TrainingProcess

pytestmark = pytest.mark.filterwarnings("ignore:.*torch.jit.*(deprecated|not supported)")


def assert_model_is_exportable(model):
    serialized_model = pickle.dumps(model)
    assert b"fedmerge." not in serialized_model  # It loads without the SDK.
    for source in (model, copy.deepcopy(model), pickle.loads(serialized_model)):
        exports = [
            torch.jit.script(source),
            torch.jit.script(torch.nn.Sequential(source)),
            torch.jit.trace(source, CENTERS),
            torch.fx.symbolic_trace(source),
            torch.export.export(source, (CENTERS,)).module(),
        ]
        with torch.no_grad():
            for exported in exports:
                torch.testing.assert_close(exported(CENTERS), model(CENTERS))


def test_model_is_exportable_throughout_a_round_that_records_samples(create_federation, tmp_path):
    stream = Stream([[0, 1]] * 18 + [[2], [3]])
    batches, process = (
        list(stream),
        TrainingProcess(CatalogFederation(create_federation, tmp_path).paths[0], stream),
    )
    assert_model_is_exportable(process.model)
    assert_model_is_exportable(process.train_batches(batches[:18]).model)
    pickle.loads(pickle.dumps(process.optimizer))
    assert process.train_batches(batches[18:]).finish_round().arrays[KEYS.classes].tolist() == [0, 1, 2, 3]
    assert_model_is_exportable(process.model)
    process.member.load_version(0, personalize=True)
    assert_model_is_exportable(process.model)
    assert not process.model._forward_pre_hooks
