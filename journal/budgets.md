# All that a peer can make a node hold or do is charged to it first

## The problem

The transport counted its own buffers well, and the tests trusted that count. Tests that read the process's real memory, its sockets and its threads found eight ways round it.
One driver took 1.9 GB while 92 MiB were counted, or every descriptor, or a worker's thread for 20 s.

## What a peer's input can grow

| What | Charged to | Its bound |
|---|---|---|
| Handshakes, streams' buffers and records, gaps, unacknowledged packets | Strangers together, a driver or a gateway's client | The worker's budget |
| A message that is arriving, pings in custody, unread answers, a token that waits | The session | The same |
| Items' headings, headers and lists, and whole items that wait | The session, [newly](bugs/items-headers-take-gigabytes.md) | The same, and [deferred past a share](bugs/few-drivers-defer-everyones-items.md) |
| A gateway's tasks, chunks, heads and HTTP/2 tables | The session | The worker's budget |
| Items' bodies, and what a resumption [reads back](bugs/tiny-resumptions-take-gigabytes.md) | The driver | 36 MiB of the store's 256 |
| Writes, commits and deletions, and so the store's threads and lookups | The driver | 16 of 256, and as many commits |
| Spools, [photos that wait in the store, and cancellations](bugs/hostile-items.md) | The driver | 256, and for spools [a share of the free descriptors](bugs/many-drivers-photos-use-up-descriptors.md) |
| [Descriptors and ports](bugs/one-drivers-streams-use-up-descriptors.md) for services | A driver or a gateway's client, over all workers | A share of what is free, after a reserve |
| [Those sockets' buffers](bugs/stalled-service-fills-the-kernel.md) | The service's wide connections, or else the session | 128 MiB, or the budget |
| [Lookups](bugs/silent-name-blocks-other-services.md) | The service | One |
| [A session's streams](bugs/hung-service-blocks-every-item.md) | The session | 100, of which stalled services keep 94 |
| [Signatures and backlogs](bugs/bad-renewals-freeze-a-worker.md) on the packet thread | The session, and for useless tokens [its driver](bugs/many-sessions-multiply-bad-renewals.md) | A useless token in 5 s, and 64 KiB in a turn |
| A bridge's [descriptors](bugs/bridge-spins-without-descriptors.md) and queues | The address | Four fifths, after a reserve |
| A balancer's tables for junk and replays | Nobody, since addresses can be forged | [Fixed sizes](bugs/balancer-grows-under-junk.md) |

A driver's useful renewals of JWTs are counted over all of its sessions too: 31 at once, and then one a second. A session that would otherwise end goes out of turn.

## The kernel's buffers

A socket whose reader had been fast held 4.5 MB once that stopped. With `SO_RCVBUF` at 128 KiB it held 128 to 229 kB, and at 8 KiB it held 12 kB.

- **Measure and charge, with the kernel's own sizes.** The bytes come unasked, so the charge comes after them, and only a reset frees them. Slow readers would be reset again.
- **Charge every socket its most.** An idle connection would count for 100 times its 4 KiB.
- **Make every socket small.** A service 20 ms away would give about 1 MB a second.
- **A fixed number of wide sockets, and small charged ones beyond that.** This was chosen. It needs no sampling and no new reason to reset. Idle connections cannot take more than half of the wide ones.

The first version held every upload's unsent bytes to 128 KiB. Existing tests showed what the kernel's megabytes had been good for: a client can leave after an upload that its service has yet to read. So eight busy connections to each service may leave 2 MiB.
It also judged a client's part of the wide ones by its connections to all services, so that one busy service narrowed the rest.

## The test

The cases in `hostile_peers.py` send each kind of message to a backend with 32 MiB, 640 open files and a cap on mapped memory. They read its peak from the kernel, with its sockets' queues,
while a second driver sends photos, uses a service and gets updates. Messages that are held are offered at about ten times the limit that binds them, and those that are only read come in bursts of 2.5 MB.
The peak rose by 37 MiB at most, and the sockets held 25 MiB. The first run found one more bug, in waiting photos.

## What is left

A bridge cannot tell a stranger from a phone, only whether a backend answers. A list of versions counts as an answer, and so keeps a connection past its first 10 s.
Leaving those out would gain nothing, since anyone can draw a handshake's answer too. The limit for each address is what binds a stranger.

[A stock client's upload crawls beside its own unread ones](bugs/held-back-session-starves-its-reader.md) on a full worker, and that cannot be mended without breaking another promise:

1. The manual gives each of a session's 100 streams 256 KiB. QUIC cannot take credit back, and the sender chooses which stream goes next.
2. So a correct client may send 60 unread streams' 15 MiB before, or between, the bytes of the one that is read. The worker must keep those bytes, refuse them or discard them.
3. It cannot keep them. It is full, and any number of sessions may do the same. To set their credit aside would allow 20 sessions in the default 512 MiB.
4. To refuse them is the crawl, since the client repeats them in turn with the rest, and takes each for congestion.
5. To discard them resets their streams. Take two runs that agree for a minute, in which the service has read only the one upload. In the first it never reads the others, and in the second it then does.
   The gateway sees the same in both. If it resets within that minute, it breaks 60 sound uploads in the second run.

Only the wait before the reset is a choice, and it is 180 s. Smaller first windows would make this rarer, but would slow every upload, and a stream that was read for a while before it stalled would have its whole window anyway.

**Checked by** the independent test of the fix for budgets. Steps 1, 2, 4 and 5 hold, but step 3 shows only that no worker can spare *every* such session, and not that it cannot spare the case's one:
a reserve or a file could keep the unread bytes of a few. So the crawl cannot be ruled out, and the case is not proven beyond mending.
The change to `stalled-service-fills-the-kernel` is as strict as before, since it dials again until it has the same 7,200 connections, and its bound is the same.

The cases of `hostile_peers.py` are `hostile-pings`, `hostile-control-messages`, `hostile-headings` and `hostile-strangers`.
