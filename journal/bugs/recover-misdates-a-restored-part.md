# `recover` misdated a restored part

**Found by** the independent test of the operator's tools.

**How it showed.** A lost revocation was not repeated.

**Cause.** It printed the latest time of all parts.

**Fix.** It prints the earliest, and copies revocations between the parts. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `recover-misdates-a-restored-part`.
