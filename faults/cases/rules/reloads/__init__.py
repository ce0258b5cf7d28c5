"""Start, reload and `homing check` judge settings and files by the same code."""
