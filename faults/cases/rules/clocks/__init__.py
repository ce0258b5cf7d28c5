"""Nothing is erased on the word of one clock, and a receipt is not dated before an earlier one."""
