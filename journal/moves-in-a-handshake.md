# A change of address in a handshake

## The problem

A server dropped whatever came from another address until its handshake was over, as RFC 9000 §9 allows. A stock client calls itself connected one flight earlier. If its NAT rebound then, it got neither data nor a close for 30 s.
Under random moves, 11 of 2,294 quinn sessions hung so.

## The rule

| When the address changes | What happens |
|---|---|
| Before the client has heard the server | Its repeat begins another handshake, as before. After a Retry it is refused at once, since its token proves another address. |
| While the server's flight is incomplete | The flight goes again to whichever address last sent an authentic packet, within three times what came from there. A timeout turns it to the next address. |
| Just before the client's last flight | That is read from anywhere, and the new address is challenged. The first one gets nothing until it is heard again. |
| Just after it | The keys are gone, so any long packet from a new address draws a challenge, until the confirmation is acknowledged. |

No packet of a handshake validates a new address. Anyone can race a copy, and a client can forge its victim's address. So P6 and P7 hold as for any move.
Anyone can also make an Initial packet, so once the hello is whole, another address's is only a sign of where the client is.

A secret jump in the packet numbers could validate an address within the handshake. It was not built, since the usual budget is enough: a client that has got part of the flight acknowledges it, which pays for more.

## What it costs

One more round trip for such a client, and more if a long chain of certificates must trickle through the budget. The test plays quinn with a rebinding every 10 ms of its handshake, twice over, and with chains of up to 25 certificates.

## What the tests found

With a racer, the server owed the first address a check that it might not send, and its timer fired without end.
