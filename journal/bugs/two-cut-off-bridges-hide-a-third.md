# Two bridges that are cut from their balancers hide a third

**Found by** the independent test of the fix for addresses.

**Kind:** hang. **It takes** a bridges' own name with three addresses, and a cut behind the first two. Those may be one machine's IPv4 and IPv6.

**Promise.** A session continues by TCP where UDP fails (docs/bridges.md).

**Got.** No echo in 60 s, beside a ready bridge. In the control only one is cut off.

**Cause.** [Only the last bridge that brought nothing](cut-off-bridge-keeps-its-sessions.md) was remembered, so the phone took the first two in turn.

**Fixed.** It remembers each, and tries the latest last. The case of this name shows it.
