"""Alignment: the tasks that find each input's permutation of every permutation group."""

from fedmerge.merge.released.alignment.schedule import Alignment, build_alignment

__all__ = ["Alignment", "build_alignment"]
