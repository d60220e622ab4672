"""Kronecker updates with class statistics of their base, whose merge has a refitted classifier."""

import numpy as np

from fedmerge import Update, read_model
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, FEATURE_MAP_KEYS, list_class_statistics
from tests.support.catalogs import create_class_names, create_named_update
from tests.support.federations import SMALL_SPEC, start_federation
from tests.support.mean_steps import BASE, create_trained_update

CATALOG = create_class_names(SMALL_SPEC.class_count)
SPEC = SMALL_SPEC.name_classes(CATALOG)


def create_measured_update(seed, base=BASE, base_version=0, spec=SPEC):
    """Class c has its mean on axis c, and the member's features are the base's."""
    generator, (class_count, feature_count) = np.random.default_rng(seed), spec.tensors[-2].shape
    values = {
        CLASS_STATISTIC_KEYS.classes: np.arange(class_count),
        CLASS_STATISTIC_KEYS.counts: 16,
        CLASS_STATISTIC_KEYS.means: generator.normal(3 * np.eye(class_count, feature_count), 0.25),
        CLASS_STATISTIC_KEYS.covariance_diagonal: 1,
        FEATURE_MAP_KEYS.base_units: np.arange(feature_count),
        FEATURE_MAP_KEYS.slopes: 1,
    }
    statistics = {
        key: np.full(expected.shape, values.get(key, 0), NUMPY_DTYPES[expected.dtypes[-1]])
        for key, expected in list_class_statistics(spec, class_count, rank=1).items()
    }
    template = Update(create_named_update(spec, spec.class_names, seed, "kronecker").arrays | statistics, 1)
    return create_trained_update(seed, base=base, base_version=base_version, template=template)


def start_measured_federation(cluster, directory):
    write_model_file(directory / "initial", BASE)
    options = {"importance": "kronecker", "initial_model": directory / "initial", "max_rounds_per_week": 100}
    return start_federation(cluster, directory, 4, spec=SPEC, **options)


def run_measured_round(federation):
    version, spec = federation.operator.get_version(), federation.operator.get_spec()
    base = read_model(federation.operator.download_model(version), spec=spec)
    seeds = range(4 * version.number, 4 * version.number + 4)
    return federation.run_round([create_measured_update(seed, base, version.number, spec) for seed in seeds])
