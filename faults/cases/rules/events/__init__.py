"""Lateness never makes more traffic, and one driver's stuck event holds up no other's."""
