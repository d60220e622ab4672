"""The constants of the outlier stage. journal/design/outlier-stage.md has the measurements behind them."""

from dataclasses import dataclass


@dataclass(frozen=True)
class OutlierParameters:
    max_change_ratio: float = 1.25
    """The limit of an input's change, as a multiple of the median change. A larger change is discounted."""
    min_typical_change: float = 0.02
    """The lower bound of the median change, relative to the base's norm."""
    fault_ratio: float = 2.5
    """A learning rate, base scale, change or magnitude that is off by this factor is evidence of a fault."""
    max_high_rate_ratio: float = 25.0
    """A learning rate above this multiple of the median may be that of another optimizer."""
    significant_gain: float = 0.2
    """A difference in ``accuracy_gain`` that neither noise nor a member's class mix explains."""

    max_magnitude_ratio: float = 30.0
    """For the scale of a layer's parameters or activations, or of a buffer, over the round's median."""

    max_label_conflict: float = 1 / 3
    """A larger conflict is discounted, and above twice this value the class statistics are ignored."""
    unfamiliar_weight_factor: float = 1 / 4
    """For a conflict that unfamiliar images explain. It is the least factor that still hides other inputs."""
    max_class_mean_ratio: float = 4.0
    """Class statistics are ignored if their means are this much longer than the median input's."""
    max_tested_class_count: int = 512
    max_label_peer_count: int = 6

    discounts_missing_bases: bool = True
    withholds_statistics: bool = True
    """Whether running statistics that one or two inputs changed keep the base's values."""
