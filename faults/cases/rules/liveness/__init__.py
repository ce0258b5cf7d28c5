"""A silent session is always sending, dialling or near a deadline, and is given up only on evidence that the fleet was heard meanwhile."""
