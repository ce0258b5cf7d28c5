# Who may be served

**The problem.** Independent tests found eleven ways to stay served after losing the right. Each had one cause: a proof was judged once, at the session's start, in one of several branches, and a branch that lacked a check served.

A session now keeps a record of its proof. `Pass::judge` judges its application and certificate, and `Config::accepts` its token's key. Both run at the start, for each new stream of a gateway or event of the courier, and at each change.
They are two functions because a token arrives inside the courier's protocol, which the simulator runs with no node around it.

## Reaching open sessions

| Option | Outcome |
|---|---|
| Close every session at a reload | Simple, but a renewed certificate would reset every tunnel |
| Judge only new streams | A stream can last for days |
| A list of all sessions, swept each second | The list keeps sessions open after their handlers return, and costs time when nothing has changed |
| **Each session's task waits for a change** | Chosen. It holds a `Bystander`, which keeps no session open. A phone with only a token needs no such task, since the courier's roster reaches it |

A revocation does not wait for a task. It closes the session before the backend confirms it.

TLS does not say which root it used, so the chain is verified again, against the roots that have not expired. That costs one more verification for each session with a certificate.
Taking the earliest expiry of all the roots would have closed sessions for a root that they do not use.

## A gateway with no courier

| Option | Outcome |
|---|---|
| Always start the courier | It needs `token.key` and a store, and its first store is kept for good |
| Always refuse such settings | It breaks `homing up --forward` |
| Ask the fleet whether it has a ledger | A backend that starts first would be told no |
| **Follow the folder's ledger on loopback, and elsewhere refuse unless the settings say that there is none** | Chosen |

Such a backend holds a lease, so `revoked` waits for it. Its lease's note says that it has no drivers, or it would turn every `offline` into `unknown`.

## Withdrawn keys

Spreading the closes, or asking for a fresh token first, would be kinder when a login service drops a key early. Both would also serve a thief for longer, so sessions close at once, as they do for `token.key`.

One part cannot be fixed. Take a backend that starts while the login service is down. In one run a key was withdrawn while it was stopped, and in the other none was. It has the same disk and gets the same errors in both, and must serve in the second.
It now fetches every 5 s until it has an answer, and then closes the key's sessions.

The cases `every-lost-proof-ends-service`, `every-lost-proof-ends-service-without-the-ledger`, `every-lost-proof-ends-service-without-nats` and `every-lost-proof-ends-service-without-either` take each proof away from each way in.
