# Receipts, updates and pings at the target, on many machines

**The question.** One machine has carried an eighth of the target's updates and pings, and, apart from that, its 8,300 commits a second with no photos. Do the ledger, the bucket and NATS
carry all of it together, from two million phones? Is every answer still right when the ledger's primary loses power, and when a zone is cut off? NATS alone needs over 32 cores
for that, and a power cut needs a machine of its own.

The runs were fixed beforehand: a short rehearsal at a sixth of the size, and then two at full size.
