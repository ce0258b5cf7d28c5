# `homing check` and SIGHUP refuse a chain that phones accept

Status: open

The independent test of the operator's tools found it. A leaf with its root is refused though phones pin the intermediate, and so is a leftover intermediate. Both worked in release 0.2.

**Cause.** [The check of a renewal](renewal-takes-a-broken-chain.md) demands the first certificate's issuer in every chain of several.

**Fix.** `check` should only warn, and a reload should refuse only if the chain in force has its issuer. A draft of that passed its unit test and the script once.

**No case shows it.**
