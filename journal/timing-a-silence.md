# Balancers time a silence, and the phone only listens

## The problem

A phone closed a silent session once it had heard the fleet, and not the backend, for 12 s. But a backend may pause for 8 s, wake for one and pause again, and a path can lose just the answers of that second.
The phone tried to infer that from the doubts that it lost, with a tally of ports, one forgiven round and a second session as a witness. [Each repair](bugs/forgiven-round-hides-a-waking.md) only lowered the chance, and seed 465 of `waking-lost-in-a-fade.toml` still ended a living session.

## The rule

Balancers hear every waking, in heartbeats and in each other's word. So they keep the time. A *long doubt* says that no balancer which this one hears has reached the owner for 9 s, all of which this one was awake and in touch for.
The phone closes after three rounds in a row that draw only those, and tries all its ports in the last two.
Those rounds begin only once its own silence has lasted 9 s, which start again if long doubts stop, or [the path loses three rounds](#a-lossy-path-is-no-witness).

| Question | Options | Chosen |
|---|---|---|
| What does a long doubt look like? | Another token, a second datagram, or a mark | A keyed mark in the 8 bytes before the doubt's token. An app of cf46680e would miss another token just when its count needs doubts, and a second datagram spends P6's budget. An old balancer's noise is the mark once in 2^64. |
| Does it need a quorum? | Yes or no | No. With a quorum the reset comes as soon, so long doubts matter only without one. |
| Does a balancer that is overloaded send it? | Like a plain doubt, or like a reset | Like a reset, so it does. Overload explains a late heartbeat, but not 9 s without one while others arrive. The second session used to cover this. |
| What does a plain doubt among long ones do? | Nothing, or start the rounds again | It starts them again. Its sender may have heard a waking that a cut hid from the other. |
| Must several ports *draw* long doubts? | Yes, or only be tried | Only be tried. A phone with one socket or few IDs would otherwise never close, against P2. |
| What ends a session that has no ID? | Its own 10 s, or nothing | Nothing. Its old ports may work again. |

## Figures

Seed 465 of that scenario now passes. On real processes, an app of cf46680e closes within 15 s behind a new balancer with no quorum, and a new app does so behind an old one with a quorum.

| On the virtual clock | cf46680e | Long doubts, before losses were counted |
|---|---|---|
| That scenario's seeds 1 to 150 that break P3 | 0 | **3** (66, 87 and 132) |
| 600 dense and 800 plain fresh seeds | Not run | 0 fail |
| 2,500 dense and 1,500 plain fresh seeds, with the first form below | 1 fails, on P4 | 1 fails, on P2, and is mended |

So that rule was worse than the tally in one corner. That scenario has one of two balancers cut off with another backend, and a path that loses half of its packets.
In seeds 66 and 132 the cut-off balancer's long doubts closed the session, and nothing that the other one passed on reached the phone. In seed 87 they began a last search, which spent the IDs, and a hard move then ended the session.

## A lossy path is no witness

Balancers hear every waking, but a cut-off one hears none, and only the phone can hear the others. So its own silence is evidence only if its path would have carried their answers.
The phone now checks the port that last drew a doubt in every round. A round is lost if that port draws none, or if nothing of the fleet is heard at all. The third such round starts the count again.
Two are forgiven because a balancer that fails can cost that many, and P2 must hold then.

| On the virtual clock | No count of losses | The port's losses | Those, and rounds with nothing heard |
|---|---|---|---|
| That scenario's seeds 1 to 600 that break a promise | 10 | 0 | 0 |
| 1,500 dense and 1,500 plain fresh seeds that fail | Not run | 0 | 0 |
| A phone that returns from 30 s without coverage waits for a cut-off balancer to mend | Not run | No | Yes |

Only the limit of three was tried. To keep one ID out of the last search was not needed, since seed 87 no longer begins one.
This lowers a chance and proves nothing. A port may send several packets in a round, so at 50% loss one of 13 trials still counted under three losses in 12 s. A living session ends only if all that a sound balancer passed on is lost too.
It costs at most one more small check in a round. On a very lossy path and with no quorum, a dead session may stay open until its idle timeout.

## What failed

- **Long doubts alone.** The first form closed after three rounds of them, however short the session's own silence. It broke P3 on seed 465 and on 8 of the first 200 seeds of that scenario. There a balancer had long been cut off, so it said "long" at once when the other one stopped.
  So seed 465 had not been the hidden waking that it was taken for. The phone now waits 9 s too.
- **Counting from the worker's latest incarnation,** as a reset does. Dense seed 2721000040 then closed after 21.7 s.
- **No pings on the second session,** since they were no longer evidence. An idle one then never noticed that UDP was blocked, and `idle-successor-delays-the-bridge` failed. They stay.

## What it costs

- A dead session that no balancer doubts waits for a reset or its idle timeout, and sends about three small checks a second until then. Behind balancers of cf46680e with no quorum, a new app waits so too. Its second session works within a second, as before.
- The last 18 IDs go to ports only after long doubts. So if the first ten ports all lead to balancers that neither reach the owner nor say so, while they serve a second session, the rest are not tried. The old rule tried them, and then closed the session.
- A balancer that has just started or woken sends plain doubts for 9 s, which hold up a close. The quorum's reset does not wait for that.

## What no rule can do

If every balancer that a phone can reach has been cut off from the owner and from those that reach it, the phone hears what it would hear if the owner were dead. P2 then makes it close. That is in the fault model.
