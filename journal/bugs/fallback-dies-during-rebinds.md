# A move is late if rebindings drive a phone back to a network that then goes away

Status: fixed

The simulator found it at plain seed 941010713. After a rebinding on a path with a round trip of 622 ms, the backend sent data on it after 1,234 ms, where P8 allows 822 ms.

**Cause.** A phone moves softly to a slow network, whose NAT rebinds again before each answer arrives. The new path looks dead, so the phone [falls back](../another-port.md) on the network that it left, and the backend follows.
That happens just after the last rebinding. The old network then goes away, and the slow path must be validated once more, which costs another round trip. No data or session is lost.

**Fix.** The ports that were tried on the slow path as the phone fell back need no new proof of its width, so their first answer brings the session back. Late moves went from 17, 10 and 15 of 400 to 2, 1 and 2.

**What that left.** If the fallback reaches the backend just before the first data from the last address, that data counts as overtaken and draws no challenge. The phone cannot tell these rebindings from a dead path, and a later fallback would prolong every move onto a dead one.

**Test.** The case `fallback-dies-during-rebinds` times the rebindings for 400 phones.

**Seen again.** Dense seed 990353087 has two rebindings on a path of 647 ms. The phone falls back 0.2 s after it first sends from the last address, and the old network goes 0.1 s later.
At dense seed 1100081103, one rebinding loses the answers to a hard move onto a path of 660 ms. The phone falls back on its standby 90 ms before the new address is answered, so the backend's data goes there.
That counts as late although the standby stays.

**Last fix.** Overtaken data draws a challenge unless the phone has retired its ID, and an address that is validated too late to win gets a copy of the data in flight ([the seeds](../failing-seeds.md)). The case passes.
