"""A good token is never called bad."""
