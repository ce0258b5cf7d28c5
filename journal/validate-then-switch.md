# When a backend switches paths

## The problem

The rule that we began with was: switch to an address that has answered a challenge and has sent the
highest-numbered non-probing packet, duplicate or not.

## Where that rule fails

1. **An upload under racing.** Copies skip the phone's uplink, so when the original of packet 100 arrives from the
   true new address, copies up to 120 have come from forged ones. The true address never holds the highest number.
   So only validated addresses compete.
2. **A forger who uses the old address.** It is validated, and always ahead. So when two addresses send the same
   packets under the same ID, both are challenged, and the new one wins only if the old one stays silent. Without the
   second half, a slow relay could take the session with a late duplicate.
3. **A forger who uses the standby address.** It is validated too. So a proof holds only for the ID that it was
   made under, which the active path's packets never carry.
4. **A late answer from the old path** could validate it again just after it was left. So a check of the active path
   has its own purpose bit, and never validates a candidate.
5. **A feedback loop.** A raced packet draws a check of the active path, whose answer is raced in turn. So a packet
   that answers a check draws no check.

These were found on paper, and the first three and the last have tests in `tests/attacks.rs`.

## The candidate table

The challenge is stateless, but it waits in a candidate until the worker's next round of sending. With a fixed
table of 16, a batch with 40 forged copies could evict the true address before its challenge had left. The table may now
grow to 128 within a round, and is cut to 8 after it.

Data for the challenge, as weighed beforehand: a table of issued values fills up (s2n-quic stops at five paths); a hash
with a counter that rises at each switch lets the answer from B void the challenge to C on moves A, B, C. A timestamp and
a keyed hash has neither fault.

An address is challenged at most every 50 ms. A packet that comes sooner once had two special cases in which it waited its turn, each added for a seed. They are one rule: it
waits unless a proof for its ID, or a challenge that is already due, will serve it. In `few-addresses.toml` that left the bytes sent to forged addresses at 0.116 for each received.

## Padding

Padded probes cost 7,200 bytes a move with two copies of each, and 2 ms a leg at 5 Mbit/s, against a goal of 10 ms over
what the network forces. They would also give a forged address 1,200 bytes for each large replayed packet. They are
kept only for stock clients, and there the first challenge is still small.

## What we missed at first

- A phone that is only downloading sends only acknowledgements. After a rebinding nothing reaches it, so it fell
  silent until its keep-alive, 20 s later. A test that rebinds every 300 ms found it. The client now pings when a
  full packet is followed by silence.
- During a soft move off a dead path, the old window is full, so new small messages were not sent there, and so were not
  copied to the new path either.
- The headline attack made backends send more packets than it did itself, about 670,000 a second: each recent replay drew a challenge, its copy and a
  check of the active path, and each raced copy two timed repeats as well. Now a lone replay draws one packet, and the repeats stop when the original
  arrives. In `few-addresses.toml` the bytes out for each byte in fell from 0.19 to 0.09.
- At first only Homing's client got an ACK frame with its challenge. aioquic holds its response behind a full window, so it starved after a move. Every
  client gets one now.
- aioquic never retires an ID whose frame arrives after the Retire Prior To, so the deadline closed healthy sessions. Holding back the rotation until
  every frame is acknowledged was the other way (on paper), but needs another state for each ID. The leftover IDs are forgotten instead, 3 s after the
  client has moved on.
