"""Accuracy of every kind of classifier head, and of classes that a round does not train."""
