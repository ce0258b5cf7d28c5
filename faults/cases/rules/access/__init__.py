"""One function says who may be served, and its default is no."""
