"""The first backbone of members that started from unrelated weights.

Their matched units compute different features, so an average of the weights loses them.
docs/internals/independent-starts.md has the method.
"""
