# Updates for drivers who are away

**The problem.** An update for a driver with no session was answered `offline` and forgotten, so every company had to write an outbox. The trial of a real app did, and it had to be driven by `arrived`.
The aim was a mailbox in the ledger that costs a connected driver's updates nothing.

## Where the mailbox lives

| Option | Why not |
|---|---|
| A JetStream stream with a consumer for each driver | Streams are optional, and two million consumers are far past what NATS is made for |
| Every update through the ledger | An outage would stop all updates, and the target's rate of updates is several times that of receipts |
| **The usual way first, and the ledger only if that fails** | Chosen |

## The race with an arrival

The driver may arrive between the `offline` and the commit. Their backend then reads an empty mailbox, and the update would wait for the next arrival, which may be tomorrow.
Polling costs a read for each of two million drivers. Putting the news in each renewal sends every backend every kept update's name.
So a roll call follows the commit, as one follows a revocation, and `kept` is answered only when everyone has answered it. A backend that regains its lease reads all its mailboxes again.
The price is that `kept` is `unknown` for the 11 s in which a dead backend is on the roll, as `offline` is. The update is in the ledger all the same.

## Order

My first thought was to give kept updates their sender's order on the phone. Then a plain update that passed a mailbox would supersede what had been confirmed as kept, so every update would have to wait for the ledger after each arrival, outage or not.
Instead each key is a sender of its own to the phone, and an update with no key is its own. The phone's memory then does the replacing with no new message, so phones of the last release work, and a live update replaces a kept one without touching the ledger.
Order comes from the backend, which sends no such update ahead of a mailbox that it has not emptied onto that very session. A mistake there would reorder, and lose nothing.

Without the ledger, a backend cannot tell an outage from its own lapse. It trusts its mailboxes only while it hears exactly the roll that it last read.

## An app that dies with one in its hands

At first a kept update was shown at most once, like any other. The phone then answered `unknown` for one that an earlier run had not confirmed, and the backend deleted it.
A plain update's dispatcher hears that `unknown`, but this one had been told `kept`. Apps that were killed while they read their mailboxes lost one update in 11 of 15 kills.
Sending it again under a new ID would have helped old phones too, but it would then follow later updates, and even its own replacement.
So the update is marked as kept, and the phone remembers it across runs only once it is confirmed. An app that takes no updates leaves it in the mailbox.

## Lists

A list is split into ordinary requests, whose answers come back through NATS to the backend that took it. That costs one message more for each driver, and needs no second set of rules.

## The checks

The simulation of dispatch has a dispatcher that keeps updates through all of its faults. It checks that `kept` is committed, that each is shown once and in order, and that none is left unshown. A planted fault breaks each rule, and seeds 1,000 to 12,999 break none.
