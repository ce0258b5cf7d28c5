"""Launches fleets, networks and services as real processes. `docs/contributing.md` says how to use it."""
