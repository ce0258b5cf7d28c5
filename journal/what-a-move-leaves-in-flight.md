# What a move leaves in flight

## The problem

An upload through `homing connect` stalled for 0.5 to 1.8 s after a move, which breaks P8. Packets left by the new path within 50 ms, but
their first 72 to 165 kB repeated what the backend had. A switch declared the whole flight lost and forgot its packet numbers, so the
acknowledgement that came by the new path matched nothing. No checker saw it, because all of them timed only small messages.

## The rule

A packet's acknowledgement counts whichever path the packet took, and whenever it comes. `recovery/strays.rs` keeps the packets that are
outside the active path's flight. It also took over the client's list of copies, which was the same idea for one case.

- Messages and control frames go again at the switch, as before. So does a transfer that has nothing new to send.
- Any other transfer goes on with new bytes, which cannot be wasted. Its old packets are lost once the peer's acknowledgement lacks them, if a
  later packet has overtaken them or they have had half of each path's round trip to arrive.
- A late acknowledgement takes bytes off the list to send again.

## The checker

`check/flow.rs` follows each photo's bytes on the wire. A photo advances when an acknowledgement of its first missing byte leaves the fleet.
No pause after a move may pass one round trip + 200 ms. Only the backend knows what the old path lost, so a repair takes a round trip and a half,
and paths of over 100 ms are allowed that and 150 ms. A loss, a busy fleet or a wait for credit excuses a pause. Credit is not a probing frame, so
P7 holds it back until the address is validated.

| | Before | After |
|---|---|---|
| `handover/fast-to-slow.toml`: late photos in 825 moves | 109 | 0 |
| Real processes, 40 ms and 20 Mbit/s to 60 ms and 2 Mbit/s: first new byte, ms | 612 to 708 | 115 to 151 |
| The same: bytes before it | 117,000 to 137,000 | 3,900 |
| `handover/flapping.toml`: photo p50 / p99, s | 2.16 / 14.7 | 1.70 / 8.0 |
| `handover/mid-upload.toml`: excess p99.9; ping p99, ms | 143; 195 | 143; 205 |

## What the seeds then found

Each row was added to those above it. Between the first three, the checker also learnt to follow two photos at once and to excuse what is listed above.

| Change | Random scenarios with a late photo |
|---|---|
| Wait for the acknowledgement of a packet on the new path | 20 of 2,000 |
| A packet that causes a switch has brought the peer's acknowledgement, so decide at once | 9 of 12,000 |
| The answer to a further port carries an acknowledgement. A receiver forgets no range while its peer is at another address, and a probe reports more ranges if its budget is large. | 4 of 12,000 |
| Any later packet overtakes, even a challenge that left before the switch | 1 of 12,000, which is deep reordering |

## Wrong guesses

- **That the old path's round trip says when a packet is lost.** The acknowledgement comes by the new path. A download that moved from 300 ms to 30 ms
  paused for 262 ms, behind new bytes that could not be read. The estimate may also hold an outage.
- **That the receiver could always say what it had.** It forgot its older ranges after 1.2 s, and a probe had room for three. After a few dead paths,
  each of which leaves a gap in the numbers, the sender again repeated what had arrived.
- **That only a switch gives up packets that have arrived.** One photo in the slice paused for 581 ms. Its flight had been overtaken just before the move, and was
  taken for lost. So a late acknowledgement now counts for every lost packet.
- **That a photo which never resumed after a move was this rule's doing** (dense seed 3600047478). Its session had heard that the fleet was full, and each challenge
  after a rebinding then renewed "busy", which held the upload for good. A challenge now renews only "full".

Sending everything again and only letting late acknowledgements cancel it was not built. It is simpler, but wastes a first window in every move, which
takes 200 ms at 500 kbit/s for a phone and twice that for a backend.
