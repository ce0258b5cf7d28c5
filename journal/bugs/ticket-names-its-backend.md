# A ticket told an onlooker which worker had issued it

Status: fixed

**Found by** a model's test of the core, on cf46680e.

It breaks the threat model, by which an onlooker cannot learn a phone's backend. A client shows its ticket in the clear. Bytes 9 to 19 of the tickets sorted all of 30 phones by their last backend, and byte 8 counted that worker's handshakes.

**Cause.** The nonce counted up from one random start for each worker. The secret's fingerprint and the key epoch were in the clear too, and gave the day of the last session.

**Fix.** The nonce is a hash of that counter. The epoch is masked with a value that follows from the secret and the nonce, and the fingerprint is gone, since only the right secret unmasks a small number. A ticket is as long as it was.

**Cost.** Sealing takes one more hash and one more derivation, and opening one derivation for each secret. That was not timed. Neither release opens the other's tickets, so the upgrade costs each phone a full handshake.

**What is left.** A bridge and a lone server use rustls's tickets, whose clear key name tells one process from another. It names no backend of a fleet.

**Test.** The case of this name, and `every_byte_varies_among_one_workers_tickets`. Both fail if any byte is alike among one worker's tickets.
