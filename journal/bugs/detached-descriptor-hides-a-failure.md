# A failure reads as an end on Swift's detached descriptor

Status: fixed

The manual stated this limit, though it also promises that a cut-off transfer never looks whole.

**Cause.** The descriptor was a Unix socket, which has no reset on Apple's systems.

**Fix.** It is a TCP connection on loopback, which is reset unless the service's bytes end well. Its listener lasts for one `accept`, and takes only our own connection. A failure comes 250 ms late, so that the bytes before it arrive. It was tested only on Linux.

**Test.** `the_application_reads_the_bytes_and_then_their_true_ending` in homing-mobile.
