# Why a driver dropped

## The problem

An operator could see a driver's open sessions with one command, but her earlier ones only in every machine's log. When her backend had vanished, the question had half an answer.
The next backend logged `reason: silence`, and nothing there named the old backend. A balancer named it 12 s later, without her.

## Who remembers

| Option | Verdict |
|---|---|
| The ledger or NATS | Sessions must never wait for those, and an outage of theirs is when the question is asked. A crash also writes no end. |
| Balancers | They keep nothing for a session, and know no driver. |
| Each backend, for its own ended sessions | Kept, since only it knows of a driver who has not come back. It is a ring of 8,192, and a driver gets 16 entries at once and then one a second, so none can push out the others. It dies with its process. |
| The phone | Kept, since only it outlives every backend. It tells each new session of its last six, in about 31 bytes each, while its radio is awake for the welcome. |
| The phone's folder | Not done. It would outlive a restart of the app, for a write at each reconnection. |

The phone sends no backend's address, and knows none. Its session's first ID holds the worker and the incarnation, so the command decodes that with the fleet's secret, and compares it with the roll. That tells `restarted` from `silent`, `gone` and `running`.
A history is the phone's own word, so each line says whose account it is.

Old backends skip the new message, and answer the new question with their open sessions alone. `--json` still lists only open sessions, since scripts count them.

## What it does not say

- The gap starts when the phone takes its session for silent. After a balancer's doubt, that leaves out the few hundred milliseconds before it, so a hang showed a gap of 6 ms.
- An ID can be decoded only while its key is among the last few, so a drop of a week ago names no backend.
