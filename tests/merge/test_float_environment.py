import numpy as np

from fedmerge.merge.kernels.floats import reset_float_environment


def test_x87_arithmetic_works_after_a_reset():
    """LAPACK's norms use these registers too, in the thread that called the merge."""
    value = np.longdouble(3)
    reset_float_environment()
    assert value * value == 9
