"""Algorithm 3's classifier: a calibrated linear discriminant of the members' class statistics.

``layer.py`` runs the steps in order. journal/design/discriminant.md has their measurements.
"""
