# One attacker can crowd out other phones at a worker

Status: partly fixed

The threat model listed it, though it breaks P11. Made-up packets at one true ID, from a steady address, all reach the worker and crowd out its other
sessions. One address can also take four fifths of a worker's handshakes. [A flood at one ID](../flood-at-one-id.md) has the balancer's part.

**Cause.** Small packets rank first, and a node that has too many lets senders in by turns. One sender's flood filled every turn that it had, so the
share of senders fell for everyone. A balancer's thread has the same rules, and shows it on the virtual clock.

**Fix.** While a node turns away senders of small packets, it counts them. One that alone sends an eighth of what the thread takes, and over 500 a second,
ranks below everything else until it slows down. It still gets any room that is left. At most 16 senders are held so.

| Junk at three times the thread's capacity | Handover excess p50 and p99, ms | Photos p50, s |
|---|---|--:|
| From one address, before | 1,150; 11,477 | 9.5 |
| From one address, after | 100; 141 | 8.4 |
| From 1,000 addresses, after | 279; 4,588 | 8.2 |

**Tests.** `faults/run one-senders-flood-stops-moves`, and `floods_of_small_packets_from_a_few_senders_crowd_nobody_out` in `homing-udp`.

**Cost.** One test for each datagram, and a search of up to 48 entries for each small one while a queue grows or is shed.

## What is left

- **A flood of large packets still holds up photos.** `faults/run floods-crowd-out-others` shows it. The same rule would rank a fast upload last, and was not tried.
- **A flood from many addresses or ports** has no sender that stands out.
- **One address can still take four fifths of a worker's handshakes or sessions.** That limit binds only at a worker that is nearly full, and leaves the rest to others.
  A carrier's NAT looks the same, so it was left as it is.
