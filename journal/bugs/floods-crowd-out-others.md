# One attacker can crowd out other phones at a worker

Status: partly fixed

The threat model listed it, though it breaks P11. Made-up packets at one true ID, from a steady address, all reach the worker and crowd out its other
sessions. One address can also take four fifths of a worker's handshakes. [A flood at one ID](../flood-at-one-id.md) has the balancer's part.

**Cause.** A node that has too many packets of a rank lets senders in by turns, or thins uploads at random. One sender's flood filled every turn that it had, so the
share fell for everyone. A balancer's thread has the same rules, and shows it on the virtual clock.

**Fix.** While a node is pressed, it counts its senders. One that alone sends an eighth of what the thread takes, and over 500 a second, while others of its rank are shed,
ranks below everything else until it slows down. At most 16 senders are held so.

- Of an upload's packets, only those that are dropped count. A fast upload slows down when it meets loss, and a flood does not.
- Floods leave three tenths of the thread idle. When they took all that was left, the queue stood at its target, and workers held photos back.
- A flood is singled out as soon as its count is reached, and small packets are let in again at once. When that waited for the end of a window of 200 ms, moves in the flood's first moments broke P8.

| Junk from one address at three times the thread's capacity | Photos p50, s | Seeds of 24 that break P8 |
|---|--:|--:|
| Only its small packets rank last | 8.6 to 12.0 | 9 |
| All its packets rank last, on one seed | 4.8 | |
| It leaves the thread some rest | 0.32 to 0.36 | 6 |
| It is found early | 0.32 to 0.35 | 0 |

**What failed.** Opening every rank when a flood was found made moves late by seconds under handshakes from 20 or 100 senders, which were found again and again.

**Tests.** `faults/run one-senders-flood-stops-moves floods-crowd-out-others few-senders-handshakes-crowd-out-phones`. In `homing-udp`, `floods_of_any_kind_from_a_few_senders_crowd_nobody_out`
and `a_fast_upload_that_meets_some_loss_is_no_flood`.

**Cost.** One test for each datagram, and a search of up to 48 entries for each while a queue grows or is shed.

## Junk from many senders

The sieve ranked a datagram by its length, so short junk ranked with moves, though the balancer dropped it as soon as it had read it. A balancer now ranks with floods whatever plainly has no route:

- a datagram of under six bytes;
- a short header whose ID's first byte does not give our length, as 31 in 32 random ones do not;
- a long header under 1,200 bytes whose ID is not of our length.

Junk is thinned, and not dropped outright, so that the thread can measure it and knows when to lift the sieve. It costs two or three comparisons for each datagram. Workers do not do this, since a server that runs alone may have other IDs.

`faults/run wide-flood-slows-moves` sends junk from 1,000 addresses at three times the thread's capacity. Moves took 10.7 s at p99, and now no promise is broken.
`the_kernel_and_the_thread_agree_on_what_is_junk` compares the real filter with the thread's rule on random datagrams.

A real debug balancer under a quota of 0.12 cores, with 100 pings a second, gave these in one or two runs each on a busy machine.

| Junk a second | Bystanders' p99, s, before; after | Pings a second, before; after |
|--:|---|---|
| 15,000 | 1.9; 0.5 | 99; 92 to 101 |
| 60,000 | 8.2; 0.9 to 1.0 | 14; 98 to 100 |

**It seems to cost something where even the rest of the flood is too much.** With 0.04 cores and 60,000 a second, next to nothing is served either way. Pings resumed within 6 s of the flood's end in all 8 runs without the rule, mostly within 2 s.
With it they took up to 6 s in 12 runs of 15, mostly 3 s or more, and had not resumed in three, which ended 6 to 10 s after the flood. That was not traced. The rule was kept, since a far smaller flood used to stop moves for as long as it lasted.

**An independent reading** found that slow recovery without the rule too. On a busy machine, pings resumed after 12 s in one of 6 runs at c9478e82, and after 5 and 10 s in two of 12 with the rule. The rest took 3 s or less.
All offered their load late, and they are too few to say which is more often slow. In a trace of the run of 5 s, the socket's queue was 7 s old at the flood's end, and the sieve did not change for the next 5 s.
`Shedding::review` waits as long as the queue before it changes the sieve again. The balancer drops a stale queue only at such a change, and for 150 ms by the clock, which is about 6 ms of work under this quota.
Both are older than the rule for junk. Dropping for as long as the queue is stale is the next thing to try. The tests whose datagrams became well-formed are as strict as before.

## What is left

- **A well-formed flood from many addresses or ports** has no sender that stands out, and an attacker who sets five bits escapes the rule for junk.
  `faults/run wide-flood-of-replays-slows-moves many-senders-handshakes-crowd-out-phones` shows it. A replayed packet from a new address has the same bytes as a phone's packet after a rebinding,
  so a filter with no memory must pass the same share of both. At 18,000 a second for a thread that reads 6,000, that is a third at most. This proves nothing about a filter that has a memory, or about a hundred steady senders,
  which a longer list could hold. The brief's 500,000 replays a second come to 31,000 for each of 16 balancers, about a tenth of what one core forwards.
- **One address can still take four fifths of a worker's handshakes or sessions.** That limit binds only at a worker that is nearly full, and leaves the rest to others.
  A carrier's NAT looks the same, so it was left as it is.
