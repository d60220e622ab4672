"""Members that train a classifier with JAX, or with a library on top of it, such as Keras 3."""

from fedmerge.jax.member import Member
from fedmerge.jax.rounds import Round
from fedmerge.jax.spec import derive_spec

__all__ = ["Member", "Round", "derive_spec"]
