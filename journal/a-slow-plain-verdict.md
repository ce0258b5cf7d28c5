# A slow, plain verdict

[One verdict for silence](one-verdict.md) has since replaced the three waits below, and brought back probes about silence.

## The problem

In 0.1 a phone had no service until the fleet declared its backend dead, so the verdict had to come in 10 s. A verdict that quick kills living
workers, and [one mechanism after another](verdict-of-death.md) was added to stop that. A phone now opens a second session after a second of silence,
so the verdict only closes the old one. P2 and P3 were reworded to allow for that.

## Options for silence

| Rule | Outcome |
|---|---|
| Always 21.5 s, with a majority | The plainest. But a phone with no other backend cannot close its session, which breaks P2's 15 s, and 0.1's clients would wait twice as long. Rejected on paper. |
| 12 s while every balancer answers, and otherwise 21.5 s | Built first. Plain seed 29582 broke P2: one backend, paused together with a balancer. |
| 12 s whenever one other balancer agrees | Kills a worker that only a mute balancer reaches, within P3's 20 s. We estimated one dense seed in 100,000. Rejected on paper. |
| **The second, and also 12 s when no worker could take a second session** | Built. Another balancer must answer: a majority made of draining workers killed a living one (dense seed 510035). |

The wait is measured between timestamps. A pause, or a loss of footing, starts it again. That replaced counters that ran forwards and backwards.

## What went

| Mechanism | Its replacement | What that costs by itself |
|---|---|---|
| Probes about silence, and remembered detours | The 21.5 s wait. A balancer that workers hear and the judge does not blocks any verdict. | A worker that only a mute balancer reaches is not relayed to, and dies after 21.5 s. Relays are found as fast as before: 750 ms, 1 s one way, 300 ms after one fails. |
| The beacon | Heartbeats, and one empty packet with each that goes unanswered | Two silences must be 1 s apart to count as two, where 5 ms did |
| Late resets, 2 MiB a thread, 21 bytes of credit and XDP's allowance for them | The phone asks again within 0.9 s | Close at p99 in `backend-killed` went from 322 to 720 ms, and to 495 ms once the client followed up more packets. In `most-killed` it went from 323 to 467 ms (virtual clock). A phone whose last packet is a bare acknowledgement waits for its next ping: the worst in `most-killed` went from 0.7 to 10 s. |
| Held packets | A silent balancer's last report holds up rotations for 200 s, so it wakes at most six behind | One that sleeps for longer, through over seven rotations, drops packets until it reads one datagram from the fleet. A seventh rotation waits up to 200 s after a balancer is lost. |
| Telling a new balancer of recent deaths, and burying a starting worker's predecessors | It asks when a phone names one; the new worker resets its own | One more packet from that phone |
| Rumoured balancers | Workers name only balancers that answer them | None seen |
| Four of five `hold_*` rules | One: a lost process's oldest key is held for 200 s | None seen |
| `Worker::port_closed`, `is_under_test` | Nothing called them | None |

## What stays, and for what

| Mechanism | The case |
|---|---|
| The majority | A rack loses power with a balancer in it. Stock clients need a verdict, and a balancer that is cut off must give none. |
| Probes about a closed port | A firewall rule rejects one balancer of two, at a backend and at the other balancer. We removed them, and that living backend was declared dead in 300 ms. Waiting for silent balancers instead breaks P2. |
| Inquiries and the relay | One broken link. Without them, 1 in 16 of a backend's phones is stranded at Pelican's size. |
| Holding every key after all balancers restart at once | A paused worker that none of them remembers (seeds 145597 and 316527 in 0.1). It is two flags. |
| The search for a lost epoch | A cluster on ephemeral disks restarts whole after a week. No old ID opens, so nobody is reset. The packet thread now searches, since with nothing held the first packet was lost (dense seed 539197). |
| Keys for sessions that began meanwhile | We removed them, and dense seed 27685 broke P4 within 40,000 |
| The flood guard, and XDP's detector that feeds it | [Measured against a plain one](flood-at-one-id.md#a-plainer-guard) |
| Pinning by load | Eight threads do 6.2 to 6.7 times one with it, and 5.2 without ([the runs](balancer-packet-path.md)). A setting cannot have that as its default, since behind a card with one queue it gives one thread everything. |

"Drop a key 200 s after anyone last reported it" is plainer still. It allows six rotations in 200 s, and `rotations.toml` makes twenty in 60 s, as an operator who
fears a leak may. So a process's next report releases its last.

## Overload

In 0.1 a worker whose echoes were 1.2 s old counted as deaf, and only probes saved it. A queue of 1 s does that. A worker is now deaf only when its echoes stop
moving, and a deaf one is asked ten times a second. We first gave it the longer wait, which broke P2 in the audit: its packets kept our client from leaving.
Queues of 1 s each way with up to 70% loss, for two minutes, kill nobody (`tests/fleet/partitions.rs`).

## What we guessed wrong

- A balancer that drained and fell silent was taken to have stopped. It was only mute, and still served a worker (dense seed 19611).
- Holding a lost balancer's oldest key in every case looked harmless. It kept `balancer-restarts.toml` from making its nine rotations, which the scenario does not check.
- A balancer that had heard no worker only because it was cut off then took the 12 s wait (dense seeds 225267 and 265667).
- We expected the crate to shrink. The rebuild deleted three files, but notes, impairment, retired secrets, partitions and the reply path were added beside it, and it went from 5,900 to 6,300 lines.
