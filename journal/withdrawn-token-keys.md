# Knowing that a token key was withdrawn

A backend that was down while the token key was replaced [came back with the old file](bugs/old-token-key-logs-drivers-out.md). It admitted withdrawn tokens and called good ones invalid. The file has no date or number, so only the other backends can tell it.

| Option | Outcome |
|---|---|
| Stay out while sharing no key with those that serve | Not built. It misses a backend that lacks only the last step, and stalls a replacement of a leaked key by rolling restart. |
| Withdraw a key for the whole fleet, in the ledger | Not built. One wrong file on one backend would log every driver out. |
| Put fingerprints in heartbeats | Not built. Balancers would carry them all the time, for a question that comes once. |
| **Remember the keys that left the file, and ask at the start** | Chosen. It uses the question that `homing sessions` already puts to workers, and an earlier release answers it with a harmless error. |

A key is stale if another backend has withdrawn it, and no settled one holds it. A backend is settled once it has had an answer that spoke against none of its keys from a courier that does not stay out, or has been alone for 10 s. It then stops asking, so one that starts later with a wrong file cannot put it out of service.
It asks up to 16 others at a time, and keeps what they have withdrawn too. The last 32 fingerprints are in `token-keys` in its state directory, so a key that a restart drops counts as well.

A backend that gets no answer serves 3 s after its first session comes, and goes on asking while balancers list others. One that is alone cannot tell a fleet whose other backends are down from a fleet of one, so it serves.
Nothing is remembered if the key was replaced only by starting backends with empty disks. A record in the ledger that judged only starting backends would close both gaps, and has not been tried.

**Checked by** the independent test of the fix for reloads. The gap of a lone backend is open, and not shown to be impossible to close. By the code it also lasts: two stale backends that start before any other settle on each other's word, and then vouch for the key to all that start later.
