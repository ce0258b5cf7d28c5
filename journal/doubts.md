# What a phone does with a balancer's doubt

## The problem

Behind a silent backend, a ping took 1,496 ms at p99 and 2,007 at p99.9 (`scenarios/failures/silent-backends.toml`). About 900 ms of
that was the phone waiting, because its own silence cannot tell a dead backend from a tunnel. A balancer knows which it is within
350 ms, but all that it could say was a reset, which cannot be taken back.

The phone's own close had a second fault. It compared the two sessions on one port only. A balancer that was cut off with another
backend answered the second session and not the first, and so a living session was closed.

## The rules

A doubt is a stateless reset whose token is SipHash of a constant, keyed with the reset token. The dialer looks for one only in a
datagram that no session could read, so a healthy fleet's phones do no more work.

| Question | Options | Chosen |
|---|---|---|
| When is a doubt heeded? | On arrival, or once the answer is overdue | Overdue by 30 ms. A balancer forwards what it doubts, and its doubt always arrives before the backend's answer. On arrival, a wrong doubt would start a handshake for each packet of an upload. This was reasoned, and not built. |
| Do earlier false alarms delay the dial? | As after a plain silence, or not | Not. They stand for poor coverage, which a doubt rules out. |
| What if one balancer is at fault? | Dial alone, or try ports too | Both at once. A port answers in one round trip and a handshake in two, so the first session wins. |
| What closes the first session? | A newer session's answers, or doubts too | Either. With doubts it needs neither a quorum nor a second session. |
| How many ports come before a close? | The nine that a search may take, or all | All 27. With half of the balancers at fault, nine all miss once in 500 closes. The last 18 IDs are kept for moves, so they are spent only after 9 s of evidence. |
| When is a photo sent again? | With the pings, or after 2 s | After 2 s of silence, since a pause is more likely than a death and a photo is dear. |

The dial after a doubt sends its first datagrams twice. A handshake and a ping are five packets in a row, so at 0.5% loss about one in
forty meets a loss, and that would decide the p99.

## Figures

These are from the virtual clock.

| | c18dcb62 | With doubts |
|---|---|---|
| `silent-backends`, a ping at the fault, p99, seeds 1 to 4 | 1,496 (seed 1) | 599, 613, 664, 583 |
| The same, p99.9 | 2,007 | 751, 737, 773, 738 |
| The same, photos at p99 | 1,835 | 2,873, 2,810, 2,869, 2,734 |
| Pauses of 0.6, 1.2 and 1.95 s under 7,525 photos: restarts | 204 | 0 |
| The same, a ping at the fault, p99 | 1,327 | 703 |

The cost is a second more for a photo whose backend is really gone. The gain of each rule by itself was not measured.

## What the tests found

With 24 ports that all led to the faulty balancer, the 25th was answered and the session still stayed on its dead port. Paths were
reviewed after each NEW_CONNECTION_ID frame, so an overdue round gave up the port before the same packet's response had been read.
They are now reviewed once, after the packet.

The audit then saw a phone that moved in the last two seconds before its close end with `OutOfIds`, since the last search had taken its
IDs. Keeping a few back would only have moved that to a later move, so such an end is now reported as `Superseded`, which is its cause.

## Wasted first handshakes

Real runs of `pelican-slice.toml` had 21,525 to 25,102 failed handshakes, against 69 to 106 at 5b1a92a. The first dial had come to try
a new port every 110 ms, and a cellular round trip with its jitter and the backend's work is often longer. Each such phone sent a
second first flight of 1,200 bytes and drew a Retry, for nothing.

The second port now waits 200 ms, and the next three follow 80 ms apart, so the fifth is as early as before. With 6,000 cellular
phones, failed handshakes went from 579 to 0 with real processes, and from 305 to 78 on the virtual clock. Three real runs of the slice then had 90, 118 and 124, beside 22,924 to 31,212 for c18dcb62. The cost is 90 ms for a
cold start whose first port leads to a dead balancer.
