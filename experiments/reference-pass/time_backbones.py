"""CPU milliseconds per sample with each change of the interpreter alone, in alternation, for spec files.

See journal/design/reference-pass-time.md.
"""

import sys
import time
from contextlib import ExitStack
from unittest.mock import patch

import numpy as np

from benchmarks.merge.updates import create_base_model
from fedmerge import ModelSpec
from fedmerge.formats.reference_samples import create_synthetic_batch
from fedmerge.merge.reference import fusion, interpreter, pruning
from fedmerge.merge.reference.packed_weights import WeightPacker

VARIANTS = [(), ("pruning",), ("fusion",), ("int16",), ("pruning", "fusion"), ("pruning", "fusion", "int16")]

for path in sys.argv[1:]:
    spec = ModelSpec.load(path)
    model, packer = create_base_model(spec), WeightPacker(spec)
    exact = interpreter.Interpreter(spec.backbone, model.__getitem__)
    packed = packer.create_interpreter(packer.pack_tensors(spec.backbone.tensor_names, model.__getitem__), 0)
    batch, times = create_synthetic_batch(spec.backbone.input_shape, 0), {item: [] for item in VARIANTS}
    for changes in VARIANTS * 5:
        interpreter._compile_program.cache_clear()
        with ExitStack() as stack, np.errstate(all="ignore"):
            if "pruning" not in changes:
                stack.enter_context(patch.object(pruning, "_assign_selections", lambda *_: ({}, {})))
            if "fusion" not in changes:
                stack.enter_context(patch.object(fusion, "_MIN_COLUMN_COUNT", np.inf))
            for _ in range(2):
                start_seconds = time.process_time()
                (packed if "int16" in changes else exact).compute_features(batch)
            times[changes].append(1000 * (time.process_time() - start_seconds) / len(batch))
    for changes, values in times.items():
        print(path, changes, *(f"{value:.3g}" for value in np.percentile(values, [50, 0, 100])), flush=True)
