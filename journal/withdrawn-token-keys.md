# Knowing that a token key was withdrawn

The votes and saved keys that this describes were [replaced by the ledger](keys-and-time-from-the-ledger.md).

A backend that was down while the token key was replaced [came back with the old file](bugs/old-token-key-logs-drivers-out.md). It admitted withdrawn tokens and called good ones invalid. The file has no date or number, so only the other backends can tell it.

| Option | Outcome |
|---|---|
| Stay out while sharing no key with those that serve | Not built. It misses a backend that lacks only the last step, and stalls a replacement of a leaked key by rolling restart. |
| Withdraw a key for the whole fleet, in the ledger | Not built. One wrong file on one backend would log every driver out. |
| Put fingerprints in heartbeats | Not built. Balancers would carry them all the time, for a question that comes once. |
| **Remember the keys that left the file, and ask at the start** | Chosen. It uses the question that `homing sessions` already puts to workers, and an earlier release answers it with a harmless error. |

A key is stale if another backend has withdrawn it or [stays out for it](bugs/two-stale-backends-let-each-other-in.md), and no settled one holds it. A backend is settled once it has had an answer that spoke against none of its keys from a courier that does not stay out, or has been alone for 10 s. It then stops asking, so one that starts later with a wrong file cannot put it out of service.
It asks up to 16 others at a time, and keeps what they have withdrawn too. The last 32 fingerprints are in `token-keys` in its state directory, so a key that a restart drops counts as well.

A backend that gets no answer serves 3 s after its first session comes, and goes on asking while balancers list others. One that is alone cannot tell a fleet whose other backends are down from a fleet of one, so it serves.
Nothing is remembered if the key was replaced only by starting backends with empty disks.

## The lone backend

Take two runs in which one backend loads a new key and stops, and another then starts with the old file. In the first it missed the replacement. In the second the operator is going back, because the login service cannot sign with the new key.
The file has no date or number, so every disk and packet is the same in both, and would be with a record in the ledger too. The backend must stay out in the first, and 0.3.0 serves in the second.

So such a record closes the gap only if every return to an old key gets a new step, without which the whole fleet admits nobody. It would also have to be lifted by each backend that still holds the key, or one wrong file would stop the fleet's next cold start.
That was designed and not built. It is a choice, and no proof that the gap must stay. The expected failure `lone-backend-admits-a-withdrawn-token` shows it.

By the code the gap also lasts: a backend that has settled vouches for the key to all that start later. If it went on asking, one that started with a wrong file could put it out of service.
