"""Procedural shelf photographs of look-alike products.

A brand has one of 6 package shapes, 2 of 12 colors, a stripe texture and a logo. Its 10 variants differ only
in the color of a small badge, in a 3 x 3 glyph, or in both.
"""

import numpy as np
import torch
from torch.nn import functional

from benchmarks.quality.cameras import draw_camera
from benchmarks.quality.datasets import FederatedData, Samples

IMAGE_SIZE = 56
TEMPLATE_SIZE = 96
VARIANTS_PER_BRAND = 10
MEMBER_TEST_COUNT = 1000
PIXEL_MEAN, PIXEL_DEVIATION = 0.45, 0.225


def create_templates(generator, class_count):
    """Return each class's package as premultiplied RGBA, float32 (classes, 4, size, size)."""
    y, x = np.mgrid[-1 : 1 : TEMPLATE_SIZE * 1j, -1 : 1 : TEMPLATE_SIZE * 1j]
    bottle, jar = np.clip(1.16 + 1.2 * y, 0.2, 0.52), np.where(y < -0.7, 0.42, 0.6)
    half_widths = (0.62, 0.48, bottle, 0.56 + 0.1 * y**2, jar, 0.54 + 0.08 * y)
    brand_colors, badge_colors = generator.uniform(0.1, 0.95, (12, 3)), generator.uniform(0.05, 1, (8, 3))
    badge_mask = np.hypot(x + 0.26, y - 0.5) < 0.13

    def rasterize_bitmap(bitmap, center_x, center_y, radius):
        edges = np.linspace(-radius, radius, len(bitmap) + 1)
        return np.pad(bitmap, 1)[np.digitize(y - center_y, edges), np.digitize(x - center_x, edges)]

    templates = []
    while len(templates) < class_count:
        opacity = (abs(x) < half_widths[generator.integers(6)]) & (abs(y) < 0.95)
        body_color, logo_color = generator.choice(brand_colors, 2, replace=False)
        direction = generator.uniform(0, np.pi)
        wave = np.sin(generator.uniform(8, 25) * (np.cos(direction) * x + np.sin(direction) * y))
        package = np.multiply.outer(1 + generator.uniform(0, 0.2) * wave, body_color)
        package[rasterize_bitmap(generator.random((5, 5)) < 0.5, 0, -0.2, 0.32)] = logo_color
        package[(abs(x) < 0.46) & (abs(y - 0.5) < 0.24)] = 0.9
        badges = generator.choice(badge_colors, 3, replace=False)
        codes = 1 + generator.choice(510, 4, replace=False)
        glyphs = (codes[:, None] & 2 ** np.arange(9) > 0).reshape(4, 3, 3)
        for variant in generator.permutation(12)[:VARIANTS_PER_BRAND]:
            glyph_index, badge_index = divmod(variant, 3)
            colors = np.where(badge_mask[..., None], badges[badge_index], package)
            colors[rasterize_bitmap(glyphs[glyph_index], 0.2, 0.5, 0.18)] = 0.1
            templates.append([*np.moveaxis(colors, 2, 0) * (1 - x**2 / 2) * opacity, opacity])
    return torch.from_numpy(np.array(templates[:class_count], np.float32))


def scale_saturation(images, factors):
    gray = images.mean(dim=1, keepdim=True)
    return gray + factors * (images - gray)


def render_photographs(generator, templates, labels, lighting, image_size, pose_scale, camera=None):
    """Return normalized images (count, 3, size, size). ``lighting`` has RGB gains, gamma and saturation.

    A photograph has a perspective, two neighboring products, a price tag, a shadow, glare, blur and noise.
    As ``pose_scale`` falls from 1 to 0, the view approaches a detector's tight, rectified crop.
    """
    count = len(labels)

    def draw_uniform(low, high, shape=(1, 1, 1)):
        return torch.from_numpy(generator.uniform(low, high, (count, *shape))).float()

    def draw_symmetric(limit):
        return draw_uniform(-limit, limit)

    x = torch.linspace(-1, 1, image_size)
    y = x[:, None]
    points = torch.complex(x - draw_symmetric(0.2), y - draw_uniform(-0.15, 0.1))
    points = points * torch.polar(draw_uniform(0.9, 1.4), draw_symmetric(0.35))
    points = points / (1 + draw_symmetric(0.25) * x + draw_symmetric(0.25) * y)
    center_grid = torch.stack([points.real * draw_uniform(0.9, 1.35), points.imag], dim=-1)[:, 0]
    tight_crop = torch.stack(torch.broadcast_tensors(0.55 * x, 0.75 * y + 0.1), dim=-1)
    center_grid = torch.lerp(tight_crop, center_grid, pose_scale)
    background = draw_uniform(0, 1, (3, 6, 6)) * draw_uniform(0.2, 0.8)
    if camera:
        center_grid = camera.warp_grid(center_grid)
        background = camera.background * draw_uniform(0.8, 1.2)
    images = functional.interpolate(background, image_size, mode="bilinear")
    for side in (-1, 1, 0):
        classes = generator.integers(len(templates), size=count) if side else labels
        offset = side * torch.cat([draw_uniform(1.05, 1.5), draw_symmetric(0.15)], dim=-1)
        product = functional.grid_sample(templates[classes], center_grid + offset, align_corners=False)
        images = images * (1 - product[:, 3:]) + product[:, :3]
    tag_columns = abs(x - draw_symmetric(1)) < draw_uniform(0.05, 0.3)
    tag_rows = abs(y - draw_symmetric(1)) < draw_uniform(0.05, 0.15)
    images = torch.where(tag_columns & tag_rows, draw_uniform(0.2, 1, (3, 1, 1)), images)
    images *= 1 + draw_symmetric(0.3) * x + draw_symmetric(0.3) * y
    squared_distances = (x - draw_symmetric(1)) ** 2 + (y - draw_symmetric(1)) ** 2
    images += draw_uniform(0, 0.5) * torch.exp(-squared_distances / draw_uniform(0.02, 0.25))
    blurred = functional.avg_pool2d(images, 3, stride=1, padding=1, count_include_pad=False)
    images += draw_uniform(0, 1) * (blurred - images)
    if camera:
        images = camera.apply_optics(images)
    gains, gamma, saturation = torch.from_numpy(lighting).float()[..., None, None].split([3, 1, 1], dim=1)
    images = (scale_saturation(images, saturation) * gains * draw_uniform(0.8, 1.2)).clamp(0, 1) ** gamma
    images += draw_uniform(0.01, 0.06) * torch.from_numpy(generator.standard_normal(images.shape, np.float32))
    return ((255 * images.clamp(0, 1)).floor() / 255 - PIXEL_MEAN) / PIXEL_DEVIATION


def create_fine_grained_data(
    seed,
    class_count=200,
    member_count=10,
    sample_count=10_000,
    test_count=15,
    exclusive_count=0,
    image_size=IMAGE_SIZE,
    pose_scale=1.0,
    has_cameras=False,
    member_test_count=0,
):
    """Class sizes span a factor of 50, and each class is divided among the members by Dirichlet(0.1).

    Each member is also the only owner of ``exclusive_count`` classes of the mean size. The test set has
    ``test_count`` images per class, each under the lighting of a random member. With ``has_cameras``, a
    member also has its own ``Camera``.
    """
    generator = np.random.default_rng(seed)
    templates = create_templates(generator, class_count)
    frequencies = generator.permutation(np.geomspace(1, 0.02, class_count))
    class_sizes = np.round(np.maximum(sample_count * frequencies / frequencies.sum(), 1)).astype(int)
    concentrations = np.geomspace(1, 3, member_count)
    concentrations *= 0.1 / concentrations.mean()
    counts = np.array(
        [generator.multinomial(size, generator.dirichlet(concentrations)) for size in class_sizes]
    )
    gains = generator.uniform(0.75, 1.25, (member_count, 3)) * generator.uniform(
        0.65, 1.15, (member_count, 1)
    )
    gammas, saturations = (
        generator.uniform(0.7, 1.4, member_count),
        generator.uniform(0.65, 1.15, member_count),
    )
    lighting = np.column_stack([gains, gammas, saturations])
    for index, label in enumerate(generator.permutation(class_count)[: exclusive_count * member_count]):
        counts[label] = (np.arange(member_count) == index % member_count) * (sample_count // class_count)

    cameras = [draw_camera(generator) for _ in range(member_count * has_cameras)]

    def render_samples(labels, owners):
        images = torch.empty(len(labels), 3, image_size, image_size)
        groups = [(camera, np.flatnonzero(owners == index)) for index, camera in enumerate(cameras)]
        for camera, indices in groups or [(None, np.arange(len(labels)))]:
            for start in range(0, len(indices), 128):
                chunk = indices[start : start + 128]
                images[chunk] = render_photographs(
                    generator,
                    templates,
                    labels[chunk],
                    lighting[owners[chunk]],
                    image_size,
                    pose_scale,
                    camera,
                )
        return Samples(images, torch.from_numpy(labels))

    classes = np.arange(class_count)
    members = [
        render_samples(classes.repeat(member_counts), np.full(member_counts.sum(), index))
        for index, member_counts in enumerate(counts.T)
    ]
    test_owners = generator.integers(member_count, size=class_count * test_count)
    test = render_samples(classes.repeat(test_count), test_owners)
    member_tests = tuple(
        render_samples(
            generator.choice(samples.labels.numpy(), member_test_count), np.full(member_test_count, index)
        )
        for index, samples in enumerate(members if member_test_count else ())
    )
    return FederatedData(members, test, class_count, member_tests=member_tests)


def augment_photographs(images):
    """Apply a random crop, rotation and color jitter to normalized images, with torch's global generator."""
    draws = 2 * torch.rand(10, len(images), device=images.device) - 1
    zoom, angle, aspect, shift_x, shift_y = draws[:5]
    cosine, sine = (0.92 + 0.12 * zoom) * torch.stack([torch.cos(0.15 * angle), torch.sin(0.15 * angle)])
    matrices = torch.stack([cosine * (1 + 0.1 * aspect), -sine, 0.1 * shift_x, sine, cosine, 0.1 * shift_y])
    grid = functional.affine_grid(matrices.T.reshape(-1, 2, 3), images.shape, align_corners=True)
    images = functional.grid_sample(images, grid, padding_mode="reflection", align_corners=True)
    saturation, brightness, gains = draws[5:].T[..., None, None].split([1, 1, 3], dim=1)
    pixels = scale_saturation(images * PIXEL_DEVIATION + PIXEL_MEAN, 1 + 0.2 * saturation)
    pixels *= (1 + 0.3 * brightness) * (1 + 0.1 * gains)
    return (pixels.clamp(0, 1) - PIXEL_MEAN) / PIXEL_DEVIATION
