"""What was acknowledged or finished arrives, and then its true ending does."""
