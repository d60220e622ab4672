"""A member that plants a huge counter learns nothing from the versions that it downloads."""

import numpy as np

from fedmerge import Update
from fedmerge.formats.tensor_file import read_tensor_file
from tests.merge.averaging.support import create_linear_spec, create_members, create_tensor_spec

SPEC = create_linear_spec(extra_tensors=[create_tensor_spec("num_batches_tracked", (), "buffer", "I64")])


def test_published_counter_shows_neither_shares_nor_step_counts(create_federation):
    federation = create_federation(4, spec=SPEC)
    base_version = None
    for seed, sample_counts in enumerate([(1000, 967, 3000, 500), (1000, 20, 3000, 500)]):
        counters = [10**15, *(count // 10 for count in sample_counts[1:])]
        members = create_members(SPEC, "diagonal", seed, member_count=4)
        updates = [
            Update(arrays | {"weight/num_batches_tracked": np.array(counter)}, count, base_version)
            for arrays, counter, count in zip(members, counters, sample_counts, strict=True)
        ]
        base_version = federation.run_round(updates).number
        path = federation.clients["member-00"].download_model(base_version)
        assert read_tensor_file(path)[1]["num_batches_tracked"] == 0
