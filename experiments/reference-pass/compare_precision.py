"""The error of a pretrained model's int16 features, beside that of rounding the float32 ones to bfloat16.

    python experiments/reference-pass/compare_precision.py google/vit-base-patch16-224

See journal/design/reference-pass-time.md.
"""

import sys

import matplotlib.cbook
import numpy as np
import PIL.Image
import torch
import transformers

from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.reference_samples import create_synthetic_batch
from fedmerge.merge.reference.interpreter import Interpreter
from fedmerge.merge.reference.packed_weights import WeightPacker
from fedmerge.torch import derive_spec
from fedmerge.torch.model.state import copy_model_arrays

model = transformers.AutoModelForImageClassification.from_pretrained(sys.argv[1]).eval()
spec, tensors = derive_spec(model, torch.zeros(2, 3, 224, 224)), copy_model_arrays(model)
packer, generator = WeightPacker(spec), np.random.default_rng(0)
interpreters = (
    Interpreter(spec.backbone, tensors.__getitem__),
    packer.create_interpreter(packer.pack_tensors(spec.backbone.tensor_names, tensors.__getitem__), 0),
)
image = PIL.Image.open(matplotlib.cbook.get_sample_data("grace_hopper.jpg"))
pixels = np.asarray(image, np.float32).transpose(2, 0, 1) / 64 - 2
crops = [pixels[:, y : y + 224, x : x + 224] for y, x in generator.integers(280, size=(16, 2))]
for name, batches in {
    "synthetic": [create_synthetic_batch(spec.backbone.input_shape, index) for index in range(8)],
    "photograph": np.split(np.stack(crops), 8),
}.items():
    exact, packed = (np.concatenate(list(map(item.compute_features, batches))) for item in interpreters)
    rounded, deviation = exact.astype(NUMPY_DTYPES["BF16"]), np.linalg.norm(exact - exact.mean(axis=0))
    print(name, *(np.linalg.norm(item.astype(np.float32) - exact) / deviation for item in (packed, rounded)))
