# On Garage, a prefix that the manual allows makes `photos create` fail

Status: open

The independent test of the operator's tools found it, with prefixes of 22 to 29 bytes.

**Cause.** The longest key that `create` uses is too long for Garage under such a prefix.

**Fix.** Shorter keys have not been tried.

**No case shows it.**
