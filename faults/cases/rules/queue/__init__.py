"""An item belongs to one driver, has one place in one order, and its outcome is confirmed by name."""
