"""The stripes of a job that reads only chunks."""

from fedmerge.node.executor.stripes import InputStripes, StripeLayout
from tests.support.federations import SMALL_SPEC

NO_STRIPES = InputStripes(StripeLayout(SMALL_SPEC, {}), (), {})
