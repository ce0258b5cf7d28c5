# `homing connect` exits if it starts before its server's name can be resolved

Status: open

It was found by reading. With an address in place of the name, it waits for the network.

**Cause.** `homing-cli/src/connect.rs` resolves the name once at the start, so that a mistyped one is reported, and takes any failure for that.

**A fix to try.** Log the failure and go on, since the client resolves the name again on each network.

**Test.** `faults/run connect-exits-before-dns-is-up` shows it.
