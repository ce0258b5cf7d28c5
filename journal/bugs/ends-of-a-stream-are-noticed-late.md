# One end of a stream has gone, and the other learns of it late

Status: open

**Found by** a reading of the known issues, where both had no case. Each is now an expected failure, and each is the price of a promise.

## An app that exits while it owes bytes

In `exited-app-that-owed-bytes-stays-present`, an app closes its courier with a finished upload unsent, and is killed 2 s later. No close is sent, so the driver stays present until the idle timeout.

- **The phone** cannot tell this run from one in which the app lives on. There the finished upload must arrive, so it may not send its close first. Once killed, it sends nothing.
- **The backend** cannot tell it from a run in which the phone loses coverage at that moment, for two minutes. There the session must live (P3). An ICMP error would differ, but anyone can forge one, and NATs and phones often send none.

Rust's `Client::shutdown` waits for both the upload and the close. The phones' `shutdown` waits only briefly, and leaves the rest to the running app.

## A long wait for a response

In `long-wait-hides-a-dead-backend`, a backend is killed when the app has waited 8 s for a response, and the phone takes up to 20 s to notice.

A balancer keeps no state for a session, so it can only answer a packet, and P2 counts from the phone's next one. The delay is therefore the gap between the phone's packets.
The phone cannot tell a slow response from a feed that only writes, or from a long poll, and [pings for those would keep its radio on](../named-services.md). In a busy fleet they would add to the load.
So it pings after 1, 3 and 7 s, and then at its keep-alive. Two more pings, at 15 and 31 s, would pass the case, but would only move the same delay to a longer wait. They were not added.
This shows a trade between the delay and the radio, and not that these gaps are the best. An app that needs a tighter bound sets a timeout of its own.

## An independent reading

The first argument holds for the session, which is what the case counts, given that ICMP is not trusted. It does not cover the driver's presence: a phone knows that its courier is closed, and a new message could say so before the upload ends.
The second claims only a trade, and shows that.
