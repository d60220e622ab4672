"""fedmerge for PyTorch members. It needs the extra ``fedmerge[torch]``."""

from fedmerge.torch.comparison import ModelScores, VersionComparison
from fedmerge.torch.data.class_mapping import ClassMapping, map_classes
from fedmerge.torch.evaluation import ClassScores, Scores, score_models
from fedmerge.torch.member.api import Member
from fedmerge.torch.member.script_loading import load_model
from fedmerge.torch.model.state import save_model
from fedmerge.torch.simulation.api import simulate_federation
from fedmerge.torch.simulation.results import SimulationResult
from fedmerge.torch.spec.derivation import derive_spec
from fedmerge.torch.updates import create_update

__all__ = [
    "ClassMapping",
    "ClassScores",
    "Member",
    "ModelScores",
    "Scores",
    "SimulationResult",
    "VersionComparison",
    "create_update",
    "derive_spec",
    "load_model",
    "map_classes",
    "save_model",
    "score_models",
    "simulate_federation",
]
