"""Runnable examples. This file keeps the package ``examples`` that Opacus installs from shadowing them."""
