# Stock clients that move

## A download stood still after a gap

A client that downloads sends only acknowledgements, and never repeats those. After 0.4 s without coverage and a new address, it had nothing to send, so the backend heard of it at its keep-alive.
Chromium stood still for 14 s in about half of its moves. Our own client asks when a full packet is not followed by another, but a stock one can only be steered by what the server sends.

So the server keeps it owed an acknowledgement. If one of its packets is unanswered when the path dies, its own probe timer finds the new one.

| What draws such a packet | Outcome |
|---|---|
| A path challenge | It works for quinn, with any application. Chromium does not await an acknowledgement of its response. Responses are padded to 1,200 bytes. |
| A one-way stream of a reserved type, which an HTTP/3 client stops | It works for Chromium, and costs a few bytes. Other applications never read such a stream. |
| Retiring its IDs | Not built. It would change the ID in every round trip, and take the spares that a move needs. |
| Withholding an acknowledgement | Not built. The client would count a loss, and misjudge the round trip. |

The HTTP/3 gateway uses streams, two in a round trip. Everything else, TCP forwarding included, uses challenges: each goes with the acknowledgement of the last response, so that one is always open.
A challenge costs eight packets of the download, which holds the padding to an eighth of it. So a download of under eight packets a round trip is covered only for a part of the time.

| Moves after which the download stands still for over 3 s | Before | After |
|---|--:|--:|
| quinn on the virtual clock, at 20, 40 and 150 ms, of 24 | 21 | 0, and the slowest takes 0.8 s |
| Chromium on real processes, of 10 | The first, for 14.4 s | 0, and the slowest takes 0.4 s |

With challenges, quinn's bytes upward went from 1.6% of the download to 3.2% at 20 Mbit/s, and from 2.7% to 6.9% at 1 Mbit/s.
What is left is the client's own backoff: it probes about as long after the gap as the gap lasted.

## quinn's late moves beside replays

A record had 27 moves in which quinn sent late after a cut, by up to 11 s, and twenty were beside storms of replays. The guess was that its padded responses fill its window. That is right.

Each replay that won its race drew a check of the active path, up to twenty a second, and quinn padded each response. Replays alone delayed no move. But after one cut quinn's window is at its least, two packets.
One response in flight at the next cut then fills it, and a new message waits for the probe timer, which has backed off.

| A cut of 5 s, a new address and one message | Late moves at 60 ms | At 200 ms |
|---|---|---|
| No replays | 0 of 10 | 0 of 10 |
| Replays | 9 of 10, by 2.1 s | 9 of 10, by 2.9 s |
| One check for each round trip | 9 of 10 | 9 of 10 |
| **One check in 10 s, unless the other address has answered a challenge** | 0 of 20 | 0 of 20 |

The third row was the first idea, and failed because a single response is enough. An address that has answered nothing cannot take the session, so the check gains nothing against it.
A move can still be late if the cut comes within a round trip of that one check.

## A photo's pause at dense seed 3300000283

This was our own client, and neither watches nor the planner caused it. They only moved a rebinding to the millisecond before a flight of a photo.
A server acknowledges an address that is not validated only in its challenges. The first packet drew one, the flight came 4 ms later, and it was left to the next challenge, a round trip of 500 ms away. The photo then paused for two.
A full packet now draws its own challenge, 50 ms after the last, if the next is over 150 ms further off.
