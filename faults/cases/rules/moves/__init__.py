"""A ledger moves whole, or not at all."""
