# Replacing the secret

The rule is that balancers keep a secret while any worker may need it, and that workers do not return to the old one.
An operator's check is worth something only if its answer lasts, and nodes restart all the time.

## Who uses which secret

A worker moves when every balancer holds the new secret, or when a balancer says that some worker has moved. The second
clause is what a restarted worker goes by. A balancer therefore uses the new secret only after a worker does. If it moved as soon
as all workers held the new secret, one restart could move the fleet while most balancers still lacked it.

"Every balancer" includes the silent ones. A balancer that is paused, or whose heartbeats are lost, may still be forwarding, and
the simulator caught such balancers dropping valid IDs. Workers cannot tell silence from death, so balancers vouch for each other:
a drained one or a closed port does not count, and a silent one counts for 10 minutes.

A worker goes back in one case: for 12 s it has heard only balancers that lack the new secret. Never going back would leave a fleet
whose balancers all restarted with the old file out of service for good.

A balancer seals each packet under a secret that its worker holds, and places sessions only on workers that hold the one in use. It goes back for workers that lack the new secret, unless they are few and idle,
but [never once the old one can be retired](bugs/fleet-goes-back-after-retire.md). A balancer that gets no
heartbeats goes by the secret of the workers' signs of life.

## Who needs which secret

A balancer's heartbeat carries its own use, its workers' needs, and the holds for lost workers. Its reload also respects the needs of ready peers.
It never repeats those, since two balancers would then keep a need alive for ever. Holds can travel because they count down.
A balancer tells its peers at once when a need ends. Waiting for the next heartbeat made a peer refuse the last file just after `retire-secret` had succeeded.
A balancer that starts with no running one to learn from holds the old secret for 200 s, as it does the epochs.

A node that takes no traffic needs nothing. So it holds nobody up, and can be given a file that retires its secret.

## What it costs

- A leaked secret can live 200 s longer: after a backend that used it is killed, silent or without heartbeats, or after every balancer restarts.
- A silent balancer that lacks the new secret holds workers back for up to 10 minutes. `retire-secret` waits for it in any case.
- A heartbeat grows by 2 bytes, and by about 6 for each held secret.

## What cannot be done

A balancer that has missed the new file, and hears only nodes that still use the old secret, cannot know that others have moved.
It is ready, and drops their IDs until it hears one of them or gets the file. Random scenarios therefore let a machine miss its file
only when nothing is cut or paused.
