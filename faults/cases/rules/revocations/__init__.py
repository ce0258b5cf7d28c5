"""A backend serves only while it knows the revocations."""
