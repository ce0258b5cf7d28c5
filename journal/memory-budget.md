# A budget for what sessions hold

## The problem

Flow control promised each session 12 MiB. 180 sessions with no token, each writing 65 kB on 98 streams, aborted a backend that was held to 1 GB.

## The options

These were weighed on paper, and only the last was built.

- **Smaller windows.** Credit cannot be taken back, and 5,000 sessions with one photo's credit each are already promised over 1 GB. A photo on a long path needs that credit.
- **No credit before the hello.** It costs a new session's photo a round trip, and needs every plain `Server` to say when a session is trusted.
- **Leaving packets unacknowledged when memory is short.** It loses nothing, but a phone takes the silence for a dead node, and streams that wait on each other can deadlock.
- **Counting what is really held.** Past half of the budget no upload gets credit, which is enough for honest phones. Past a limit, the worst holders are closed.

Strangers are ranked by bytes times age. By bytes alone, a phone whose hello was lost would go first. By age alone, one large holder would cost many small ones their sessions.

## What is stuck

Holding turns back helps only against memory that is on its way to being freed. So each session's memory is of three kinds.

- Bytes that wait for the application always count towards a shortage, even if their phone is quiet. Otherwise a slow store would fill the budget and close sessions.
- Bytes that wait for the peer count until it has been silent for 2 s. Closing silent holders would be simpler, but a phone may spend two minutes without coverage.
- The records of streams and handshakes never count. Otherwise uploads that wait for a turn could keep memory short among themselves.

All three count against the accounts and the whole budget. `crates/homing-quic/src/tests/memory.rs` compares each kind of charge with what the allocator gets back when the listener is dropped.
Beyond an idle session, that is at most a quarter more than the charge, and 4 KiB for rounding. The count cannot see what the ciphers allocate in C.

## The result

One worker, with stock clients and a debug build.

| Case | The release | Now |
|---|---|---|
| 180 strangers, 98 streams of 65 kB each | Aborts at 1 GB | 110 MB at the peak |
| Then 55 sessions of one driver | Aborts | 197-239 MB |
| 3,000 unfinished uploads, then a quiet minute | 421 MB, from 10 | 31 MB, from 20, after a peak of 170 |

The process grows by more than the ledger shows. The likely causes are the allocator's holes and buffers that double, which were not measured apart.
