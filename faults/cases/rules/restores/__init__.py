"""Unknown is neither equal nor different, and erased stays erased."""
