# A service's early answer is lost in its reset

Status: fixed

The independent test of the app's interface found it. A service answered 413 and closed without reading an upload. In 28 uploads of 140, the app got only the reset.

**Cause.** The relay ended both directions at the first error, with the answer still in the socket or unacknowledged. `homing connect` lost the bytes before a stream's reset in the same way.

**Fix.** A failure travels behind the bytes of its direction (`relay/last_bytes.rs`). The kernel reports a reset once, and later reads give a plain end, so the relay remembers it. The other direction is stopped at once, since its writer may not read until it fails.

**Cost.** A reset comes a round trip later if bytes are in flight, and a second later if its receiver has no room. Such a receiver loses the rest, as it would on TCP.

**Tests.** The case of this name, and `the_bytes_before_a_reset_arrive_ahead_of_it`, which goes through `homing connect` both ways.
