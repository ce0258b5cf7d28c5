"""No client's bytes can become part of another request."""
