"""An outside check of what the manual promises. See docs/contributing.md."""
