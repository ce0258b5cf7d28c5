"""Each folder has the cases of one rule, and `faults/run FOLDER` plays them."""
