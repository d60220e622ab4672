import pytest
import torch

from fedmerge.errors import InvalidInputError
from fedmerge.torch.augmentation import jitter_colors


def jitter_with_seed(images):
    torch.manual_seed(1)
    return jitter_colors(images)


def test_jitter_commutes_with_the_normalization():
    pixels = torch.rand(8, 3, 6, 6, dtype=torch.float64)
    expected = (jitter_with_seed(pixels) - 0.45) / 0.225
    torch.testing.assert_close(jitter_with_seed((pixels - 0.45) / 0.225), expected)


def test_result_of_an_image_does_not_depend_on_the_other_images():
    images = torch.randn(4, 3, 6, 6)
    changed = torch.cat([images[:1], 100 * images[1:]])
    assert torch.equal(jitter_with_seed(images)[0], jitter_with_seed(changed)[0])


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.uint8])
@pytest.mark.parametrize("channel_count", [1, 3])
def test_copies_of_an_image_get_different_colors_and_keep_their_content(dtype, channel_count):
    images = torch.randint(90, 160, (1, channel_count, 8, 8)).repeat(32, 1, 1, 1).to(dtype)
    original, jittered = images.clone(), jitter_with_seed(images)
    assert torch.equal(images, original) and jittered.dtype == dtype
    assert (jittered.float().mean((2, 3)).std(0) > 0.25 * images.float().std()).all()
    assert torch.corrcoef(jittered[:, 0].flatten(1).float()).min() > 0.99


@pytest.mark.parametrize(
    ("inputs", "cause"),
    [
        (torch.zeros(2, 8, 8, 3), r"shape \(2, 8, 8, 3\)"),
        (torch.zeros(2, 64), r"shape \(2, 64\)"),
        (torch.zeros(2, 3, 8, 8, dtype=torch.int64), "int64"),
        ({"pixel_values": torch.zeros(2, 3, 8, 8)}, "a dict"),
    ],
)
def test_inputs_that_are_no_image_batch_are_refused(inputs, cause):
    with pytest.raises(InvalidInputError, match=cause):
        jitter_colors(inputs)
