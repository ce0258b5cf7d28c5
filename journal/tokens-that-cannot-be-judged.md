# A token that cannot be judged

The votes and saved keys that this describes were [replaced by the ledger](keys-and-time-from-the-ledger.md).

**The problem.** A backend may lack a token's key, or have a clock that the fleet disputes. It must not call a good token bad, so it said `Busy`. But a phone keeps its token after `Busy`, and a dead token was then [kept for 30 s in a large fleet](bugs/large-fleet-is-slow-to-refuse-a-dead-jwt.md), or [for a whole outage](bugs/replaced-keys-jwt-waits-out-a-key-outage.md).

| Option | Outcome |
|---|---|
| Record each `kid` that a fetch lacked | Tried. A stale record refuses good tokens |
| Record each token | Tried. A phone must meet one backend twice, and it took three sets, four limits and a rule for retired IDs |
| Have the client ask its source after any `Busy` | An overloaded fleet would flood the login service, and released apps would not do it |
| Go on with the session once the key has come | The hello's reader would have to stop and resume, to save one dial for each backend and new key |
| **Keep the session until the next fetch, and if that does not decide, send *token wanted* before `Busy`** | Chosen. It needs no record, and apps of 0.3.0 obey that message at any time |

The session has no welcome, so its phone counts nothing as delivered. It is a stranger's, and is charged for its token. It lasts for at most 16 s, where one that sends half a hello may last for 150.
Once a fetch has failed, no hello waits for the next, so a backend that alone cannot reach the login service keeps a phone for only a second.

A renewal that no key fits is tried every 5 s, at its driver's expense, until a newer one comes or the session ends.

## Saved keys

A backend that starts while the keys cannot be fetched uses those that it saved. It sees the same whether or not one was withdrawn while it was down, and the manual promises that the last keys outlast a restart.
Other backends may know better, but asking them was not tried. The expected failure `saved-jwt-keys-outlive-a-withdrawal` has one backend, where nobody knows.
