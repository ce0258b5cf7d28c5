# A backend without NATS speaks through its lease

**The problem.** NATS was a backend's only way to say anything about its drivers, and three expected failures followed from that.
A backend that was killed in an outage of NATS lost the arrivals and departures that it held. One that was stopped waited for NATS until `backend.drain_limit`, and then dropped them.
And one that had lost NATS alone made every `offline` into `unknown`, long after its phones had left, because each roll call waited for its word.

All that time it still had the ledger.

## Arrivals and departures

| Option | Outcome |
|---|---|
| Save each arrival before the session is served | An outage of NATS would stop new sessions |
| Spool them on the backend's disk | The disk may come back empty, or never |
| Put every one in the ledger, as photos' events are | Two more commits for each session, though the stream usually answers within milliseconds |
| Have each renewal carry those that have waited | The first plan. A large backlog would slow the renewal, and could cost the lease |
| **Copy those that have waited 750 ms, in transactions of their own** | Chosen. While NATS is well it writes nothing |

Only the last was built. The copies are called deposits. A backend removes its own once NATS has taken them.
A leader publishes those of every lease that has ended, 500 at a time and under their first IDs, so a stream drops repeats. It announces a backend's `gone` only when none of its deposits is left.
Leaders also look every 2 s, since a leader of cf46680e announces `gone` and knows of no deposits.

**What it costs.** A backend holds up to 64 MiB of these events, and in an outage of NATS the ledger gets a row for each. That load has not been measured at scale.
A crash still loses what happened in its last second, or while the ledger was away too. `gone` ends those sessions.
A stopping backend still gives NATS the rest of `backend.drain`, since it may be the only one that could publish.

## Saying that it has no driver

A backend that has sent its phones away for lack of NATS now closes its door, and then says in its lease that it has no driver. Calls no longer wait for it.
It closes only while its balancers know of another backend that is ready, so the last one that works is never shut.

- **Only a renewal opens it again.** Otherwise it could admit a driver while another backend still answered `offline` from the roll. Spin's `answers.pml` catches that, as `REOPENS_BEFORE_A_RENEWAL`.
  So a vacant backend that regains NATS during an outage of the ledger stays shut, as a new one would.
- **A renewal that was given up may still arrive,** and would bring back the old note. Each change of note therefore takes a higher turn, and the ledger ignores a renewal of an earlier one.
- **The door closes under the lock of the list of sessions,** so no session slips in between the count and the closing.

`offline` is still `unknown` for the 10 s before the phones are sent away, and until the last has gone.
