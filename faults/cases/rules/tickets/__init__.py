"""A TLS ticket tells an onlooker nothing, and the fleet secret alone does not open it."""
