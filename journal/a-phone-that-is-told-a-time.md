# A phone that is told a time

## The problem

A node past its capacity shed in silence, or sent a notice that only made later waits longer. A search that was under way went on, and a second session followed, which cost the fleet more than what it had shed.
The notice's tag covered no more than the ID, as far as a phone checked, so one recorded notice could slow that phone whenever it was replayed.

## Binding a notice to one datagram

| Option | Why not, or why |
|---|---|
| A longer notice, whose tag covers the whole refused datagram | Phones of cf46680e read only 21 bytes, and would go back to searching during an upgrade. |
| A counter in the notice | A balancer keeps no state, and does not know the packet's number. |
| **Check the two bytes of noise.** | Balancers already copy them from the refused datagram's authentication tag, under the notice's own tag. So both releases work together. |

Sixteen bits are few. Someone who has recorded a hundred notices for one ID can match one datagram in 655, and anyone who sees a datagram can draw a true notice with a copy while a balancer is full.
So the echo is only the first defence. The second is that an acknowledgement of that datagram or a later one ends the hush, and that an acknowledged datagram is forgotten. A false notice then delays only a datagram that was lost anyway.
For the same reason a refused acknowledgement hushes nothing, since no answer could end that hush.

## What a hush must not stop

- **P2's clock.** A balancer may refuse for an owner that has just died, and only a packet draws the reset. So one packet of padding follows after 0.9 s. Its own notice is ignored, or each hush would grow by that much.
  A worker that refuses is alive, and says so in the wait's lowest bit, which saves that packet. A first prototype stopped every timer, and broke P2 seven times in one run.
- **Messages, when an upload or a standby's refresh is refused.** Those notices only mark the fleet as full.
- **The port that got through.** If a further port drew the notice while the session's own was silent, that port is tried again at the time. Otherwise the phone would return to its dead balancer.

## Patience

A LOAD frame's queue counted only in a full fleet. It now holds back repeats, searches and the dial after a doubt at any load.
