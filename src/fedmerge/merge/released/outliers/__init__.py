"""The outlier stage: measure each input against its base, then keep, discount or reject it.

It catches accidents, and is no defence against a crafted update.
docs/internals/influence.md states the rules.
"""
