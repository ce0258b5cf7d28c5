# A stock client gets no reset if its backend dies as the handshake ends

Status: open

**Found by** a model's test of the fleet.

**Promise.** A dead process is reported within a round trip and 1 s of the phone's next packet (P2).

**How it showed.** ngtcp2 had completed its handshake, and its backend died before Finished arrived. It waited for its idle timeout. So does aioquic. Homing's client dialled again after 1.6 s.

**Cause.** A balancer answers no long header with a reset (homing-fleet's `balancer/forwarder.rs`). Until HANDSHAKE_DONE, a client repeats only its Handshake packets, though it has the reset token.

**What to try.** No fix has been made. Reset Handshake packets too, as section 10.3 of RFC 9000 allows.

**Test.** `death-in-a-handshake-strands-a-stock-client`, an expected failure.
