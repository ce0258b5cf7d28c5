# Events are saved by default

## The problem

With no stream named, which was the default, an event was forgotten once one NATS server had taken it. `sent-ping-is-lost-in-a-cut` lost a ping that its app had been told was sent, and
`arrival-is-lost-beyond-an-unadvertised-server` lost an arrival. Two mechanisms had grown around that default and around NATS 2.9. One watched heartbeats for gaps, and repeated recent arrivals. The other filled a hung backend's socket so that 2.9 would drop it.
Each had cases that it could not cover.

## The options

| Option | Result |
|---|---|
| Notice more kinds of gap | A server that has no backend and is not advertised leaves no sign at all, so this cannot be complete. |
| Backends create the stream at their start | It needs no command. But every backend would need the right to create streams, and one that met an emptied JetStream would hide the loss. It was not built. |
| A stream for every kind, made by one command | Chosen. Only pings may opt out, because they are most of the load, and the next one soon replaces a lost one. |

The stream's default name is `HOMING`. The manual's example had been `EVENTS`, but that may be another program's stream, and the command adds subjects to a stream that exists.
Fleets with different prefixes share `HOMING` unless they name their own.

A server older than 2.15.1 is refused before it is sent any credential. Versions from 2.10 to 2.14 may well be sound, but no test runs them.
A backend that finds no stream still becomes ready, since sessions and photos never wait for NATS. It logs the remedy, and its events wait.

## What it costs

Dispatch needs JetStream and its disks. On loopback, a server spent 21 to 29 µs on a ping of 100 bytes with one replica, and three spent about 81 µs together, with no `sync_interval`.
At 200,000 pings a second that would be about 16 cores. One stream has not been tried at that rate.

The recorder used to excuse events that a stream had acknowledged and then lost, repeated or reordered. That was for NATS 2.9, and it now excuses none.
