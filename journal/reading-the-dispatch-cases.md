# A second reading of the tests of events and leases

Streams by default, the stream's order of pings, the plain lease and its deposits each changed what some tests demand.
A reader who wrote none of those changes compared the tests below with cf46680e's, and asked whether each is as strict about the new promise.

## Verdicts

| What changed | Verdict |
|---|---|
| The cases of a restarted app, and `faults/kit/pings.py` | As strict about order and repeats. They no longer demand a dead run's pings, which the new rule may drop. A backend that dropped them all would pass most of them, and fail `closing-apps-only-ping-is-lost`. |
| `confirmed-ping-is-lost-in-a-cut` | Stricter, since it also forbids a confirmation during the cut. |
| `arrival-is-lost-with-a-route` and its kin | The check is the same. The stream is now beside the subscriber, because only a stream's consumers are promised every event. |
| Cases that now set `ping = "none"` | The same for pings that are only sent. `unanswered-listing-keeps-events` no longer asks for an empty queue, since arrivals must now wait. |
| `copy-of-a-stream-refuses-pings` | The promise is narrower: a second stream on the pings' subjects may lose them. That follows from the header itself, which every stream on the subject judges by its own numbers. The manual gives the remedy. |
| `nats-recovers-once-retries-back-off` | It tests what the fault model now promises, and checks the pings too. |
| The cases of a cut-off backend or zone | They wait exactly as long as `revoked` says, and fail if it gives no time. Their term of 8 s has ended before the lease lapses, so only `revoked-says-when-the-longest-term-ends` would notice a time that is too short. |
| `cut-off-backend-serves-a-revoked-driver` | It allows the pings of the cut, since pings are never held. It adds that her session ends afterwards. |
| `ledger-outage-stops-no-session`, `backend-waits-for-an-unreadable-ledger` | They demand that a backend with no lease is unready or admits nobody, and that it recovers. |
| `outage-of-nats-outlasts-the-drain-limit` | Stricter, since the departure must reach the stream. |
| The checker of dispatch's simulation | Stricter. It lost every excuse for not serving and for a backend with no lease, and gained two rules. |
| `answers.pml` | Stricter, since only a named backend may serve after `revoked`. A vacant backend meets only updates there. The code has `revoked` wait for its renewal, as for a gateway's. |
| `leases.pml` | It asserts the fact on which `terms_end_in_s` rests. |
| The recorder's J1 to J3 and D4/D7 | Stricter, since the excuses for NATS 2.9 are gone. |
| The recorder's D6/Z3 | **It was looser.** While one named backend was under a fault, it excused every act on every backend, even a receipt. It now excuses no receipt, and an arrival only on that backend. |
| The recorder's `died_holding` | **It is looser than the new promise.** It excuses any arrival or departure that a killed backend held in an outage of NATS, though the ledger should have those that are over a second old. Only the cases of deposits check that. |

The cases of regions and those that were deleted were not compared line by line.

## Two things that the manual understated

**A short run's only ping can be lost.** Four runs of an app, 400 ms from the fleet, each pinged once and were killed 200 ms later. The stream kept the first, and the fourth, which came 18 s after the third. It dropped the two that came 4 and 8 s after the first.
No ping was confirmed, and asking the phone after every refusal, as first designed, would drop them too. So the rule stands, and the manual tells such an app to wait for `ping_confirmed`.

**Pings with no header can be saved late, even with one phone.** A refusal gives only a number. So a backend cannot tell a second phone's ping from a later run's, or from an earlier run's backlog.
Only the phone's answer shows that its run outlived that number, and a busier sender has raised the number again by then. Whatever a backend does with those facts, it either never saves the slower phone's ping, or saves one without proof.
It does the second, after two requests in a row. This limit comes from the header's design, since a reader that ordered the pings itself would not have it.

## Faults in a row

`storm-beside-the-release-loses-a-ping` has apps and a backend of cf46680e beside today's, while the stream's leader dies, backends are paused, cut off and killed, and the ledger fails over.
`failover-beside-the-release-loses-a-held-arrival` has a real backend of cf46680e announce the end of a lease that left a deposit.
Both passed. So did the recorder's `brief`, with all 30 planted faults caught. Its `chaos` and `zone-cut`, with a quarter of the phones on a busy machine, broke only rules of timing, each beside a stall.
