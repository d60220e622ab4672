import numpy as np
import pytest

from fedmerge.formats.changes import decode_change
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.merge.change_decoding import decode_rows


@pytest.mark.parametrize("shape", [(0, 64), (5, 1), (7, 64), (3, 200), (4, 9, 3, 3)])
@pytest.mark.parametrize("missing_row_count", [0, 2])
def test_the_kernel_has_the_bits_of_the_format(shape, missing_row_count):
    generator = np.random.default_rng(0)
    base = generator.choice(np.float32([-0.0, 0.0, 1e-40, -0.3, 7.1]), shape)[missing_row_count:]
    codes = generator.integers(-127, 128, shape, np.int8) * (generator.random(shape) < 0.7)
    scale_shape = (shape[0], -(-np.prod(shape[1:]) // 64))
    scales = np.exp2(generator.uniform(-100, 10, scale_shape)).astype(NUMPY_DTYPES["BF16"])
    rows, expected = decode_rows(base, codes, scales), decode_change(base, codes, scales)
    assert (rows.shape, rows.tobytes()) == (expected.shape, expected.tobytes())
    assert base.flags.writeable
