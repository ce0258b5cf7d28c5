"""Fault cases on real processes. `docs/contributing.md` says how to run and add them."""
