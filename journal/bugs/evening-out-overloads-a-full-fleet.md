# Evening out overloads a fleet that has only just caught up

Status: open

**Found by** [the depot](../the-depot-after-a-fault.md) of 187,500 phones, on a machine that it filled.

**How it showed.** Three backends in 15 were killed, and started again. Updates were back after 9 s, and receipts after about 20. A minute after the restart, up to 1,500 phones a second began to dial again, and that went on for a minute.
In its worst ten seconds, `read` answers fell to 53% of their usual rate and receipts to 4%, which is lower than after the kill. The waiting photos went from 24,000 to 62,000. The host withheld 2.6 cores in the wave's first 20 s, but an earlier run of 150,000 phones had the same wave.

**Cause.** A worker over its share [asks 1% of its sessions to move each second](../evening-out.md). It pauses while some worker gets new sessions fast, but not while workers are overloaded. Each move costs a handshake, about 13 NATS messages and a reading of a mailbox.
The fleet's 37,500 orphans had needed as many handshakes, and the wave took about 65,000, since moved sessions do not all land on the empty backends.

**Why it is open.** The plain cure is to pause while the giver is overloaded. But on machines of their own, the givers are the ones that need relief, and a pause would keep them overloaded. A pause while the *takers* are overloaded looks right, and needs that fact in the heartbeat. It was not tried.
Here all backends shared their cores with each other, the servers and the played phones. So how much of this a fleet of separate machines would feel is not known.

**Test.** `bench/depot/run.py --fault backends`, with as many phones as the machine holds. There is no small case yet.
