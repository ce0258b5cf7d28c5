# Nodes that should know better than to serve

## A retired secret

After a secret was retired, a balancer and a backend that still held it formed a fleet of their own in 0.6 s, and stranded the phones that the router gave them.
The real fleet could not tell them, since it no longer shared a key with them.

| Option | Outcome |
|---|---|
| A balancer that sees many wrong MACs or invalid IDs stands aside | Junk would stop the real fleet. Rejected on paper. |
| Answer every wrong MAC with a proof of retirement | A reflector, and the real fleet could not tell a stale node from junk. Rejected on paper. |
| Remember the old secret in the state file | Lost with the disk, and absent on a new node. Rejected on paper. |
| **Keep the old tunnel key, as a comment in the secret file** | Built. It opens no ID or ticket, it reaches every node with the file, and 0.1 reads that file. |

Only a node whose sole secret is the retired one believes the word, so whoever has the leaked secret can stop no node that matters. A stale node that runs 0.1 does not
understand it; the fleet still logs and counts that node. A secret that 0.1 retired left no such line.

## A balancer cut off with a backend

It stayed ready in 118 of 118 checks. It hears exactly what the last survivor of a disaster hears, and a survivor must stay ready.

| Option | Outcome |
|---|---|
| Unready without a majority | Takes every survivor out when most machines vanish. Rejected on paper. |
| Unready when most packets name silent workers | The same, since a dead worker's phones send too. Rejected on paper. |
| Workers jump their ID counters when they lose a balancer | Sound, but needs a new field, a new renewal and new workers. Rejected on paper. |
| **The larger side rotates the key** | Built. An ID of a later epoch proves that the others outlived the cut, and it needs nothing new on the wire. |

With three balancers, three backends, twenty of 0.1's clients and real processes, the balancer was unready from the fifth second of a 25 s cut until a second after it healed. 0.1 stayed ready throughout.

Each epoch is evidence once, for 100 s, so a replay prolongs nothing. If the larger side dies during the cut, the smaller waits out those 100 s. The rotations stop after ten minutes,
when the lost balancer is forgotten, and a longer cut brings it back into service. Our client leaves it by another port in any case. A false alarm, such as a rack that really died, costs six rotations.

## Replies through a balancer that lacks the address

Balancers now name their public addresses in heartbeats, and a worker also notes which addresses each has delivered for. A wildcard socket can have more addresses than any list,
so the worker's table of them is a cache of 4,096 that never evicts a named one. Before, 65,536 packets filled it for good.
