"""The constants of the fit. journal/design/independent-starts.md has their measurements."""

from dataclasses import dataclass


@dataclass(frozen=True)
class FitParameters:
    is_enabled: bool = True
    min_layer_count: int = 3
    """A backbone with fewer layers keeps its features in an average, which then gains from all inputs."""
    max_layer_count: int = 128
    """The number of interpreted operations grows with the square of the layer count."""
    max_weight_cosine: float = 0.5
    """Inputs whose aligned weights have a higher mean cosine started from one model, and are averaged."""
    ridge: float = 0.03
    """Relative to the mean variance of a layer's input."""
    max_sample_count: int = 2048
    min_sample_count: int = 256
    """A backbone is not fitted if ``max_cost`` permits fewer reference inputs."""
    max_cost: int = 400 * 10**9
    """The multiply-adds of all passes and regressions, which run in sequence."""
    max_input_element_count: int = 1 << 25
    """Of the reference inputs that the fit holds, and of the refined ones, which are a task's result."""
    max_row_count: int = 16384
    """A regression has about this many of the samples' positions at most."""
    max_column_count: int = 2304
    """A backbone with a layer of more input columns is not fitted."""

    refinement_step_count: int = 6
    refinement_step_size: float = 0.2
    """The root mean square of a step, relative to the deviation of the synthetic inputs."""
    refined_sample_count: int = 256
    """The number of samples whose moments are matched together, in one task."""
    max_moment_row_count: int = 4096
