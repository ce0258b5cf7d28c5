# Waking from a pause

## The problem

One run of `backend-silence` broke P8 in 2 of 9,402 handovers. Both began just after an 8 s pause ended, and took 2.2 s. A trace showed two causes.

- **The socket stayed full after the worker woke.** Linux frees a UDP socket's memory in steps of a quarter of its size. An 8 MB socket held 20,164 small
  datagrams, and took no new one until 5,056 had been read. The worker needed 40 ms or more for those.
- **The 2.2 s was one probe timeout.** The phone had backed off to its longest, 2 s, during the pause. Then its NAT rebound, so the worker's
  acknowledgements went to the old address, and nothing cleared the back-off.

## Options

| Option | Outcome |
|---|---|
| A larger socket | A busier worker fills it too, and the backlog takes longer. Rejected on paper. |
| Balancers stop forwarding to a worker in doubt | It may be alive, and P4 wants its packets sent. Rejected on paper. |
| Throw the backlog away | Every phone then waits up to 2 s more. Rejected on paper. |
| Copy the backlog out, and serve new packets first | A second queue on the packet path, and the sessions' own overdue work still competes. Not built. |
| **Keep a quarter of the buffer shut, and open it on waking** | Built. Two system calls for each pause. |

The first version shut the reserve whenever a read would block. Its test showed that this happens at once, since the runtime has not yet polled the socket.

## Measured

`backend-silence.toml` with one backend, 5,000 phones and only the pause, of 7.9 s. Another 200 phones on Wi-Fi rebind in the 100 ms after it. Four runs each, in turn, on an idle machine.

| Commit | P8 violations | Worst excess of those 200 |
|---|---|---|
| 7c0afaf, before | 7, 4, 7, 1 | 2,046, 1,549, 2,038, 538 ms |
| 2771371, after | 0, 0, 0, 0 | 144, 140, 101, 172 ms |

On a machine with four runnable threads to a core, the backlog took 0.2 to 1.3 s, and both commits broke P8. The worker's profile was flat.
