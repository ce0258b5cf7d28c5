# The depot in one command

## The problem

Doors, packs and shared receipts had each been measured alone. The one script that joined them ran the old ways, with photos of 3 kB, took five steps by hand, and read every photo back at the end, for which no machine has room.

## The design

[`bench/depot/run.py`](../bench/depot/run.py) is run on every machine with the same addresses, and each plays the parts of its own. With no addresses it makes a namespace for each machine and runs itself in each, so a run on one machine rehearses the very code that runs on many.

| Question | Set aside | Chosen |
|---|---|---|
| Who checks | The recorder keeps every message and judges afterwards in Python, which cannot follow 500,000 a second. The simulator's phones speak no courier to a store. | `dispatch-bench`, which checks as it goes, now by the Rust library. |
| 17 Gbit/s of photos, on links that carry one | Smaller photos | Each machine is a region, with its own phones, balancer, backends, dispatcher and MinIO. nginx sends a key to its driver's machine, and the label and marks to the judge's. |
| 1.2 TB of photos | A sample | The judge passes each event's key to its phone's machine, which reads the photo, compares every byte, and deletes it once the phone has its receipt. One in 64 is kept and read again at the end. |
| Pings | Plain subscribers, who are promised nothing in a cut | The library reads each stream, and each phone's pings must come once and in order, to the last that it sent. |
| Faults | A manager that gives orders | Each machine kills its own servers by the clock. The power cut and the zone's cut come from outside. |

What this flatters: a door has one dispatcher and not thirty, photos are in memory-backed files, and phones do not move. What it makes harder: a zone's cut takes its phones and their dispatcher along.
With `--control`, an impostor answers, pings are saved twice, and photos and a receipt are deleted. The judge must find nine kinds of fault.

## The first run collapsed in its ramp

It had 52 backends, and 250,000 phones were to dial in 48 s, beside other work on the same 32 cores. From 75,000 phones on, the threads that play them fell seconds behind, so every backend saw thousands of silent phones.
That should have cost nothing. Instead the dispatch threads took 22% of the machine and NATS 21%, where the workers had 13%, and the run never got past 128,000 phones.

- **Every silent phone had its keeper call the roll,** in case the driver had another session. Each keeper was held only to 1,000 answers a second, so the fleet made 52,000 a second, and as many deliveries of calls.
  Some phone is always silent, so a real fleet of 16 backends or more would have paid up to that all day. No benchmark had silent phones and many backends at once.
- **Every update for a silent phone went round by its keeper,** with its body, and came back. So a fleet that was short of CPU moved its updates from doors to NATS, at ten times the cost.

Now a call that no request waits for comes 16 gaps after the last, and gaps grow with the number of keepers. A backend sends 100 such updates a second round by their keepers, and keeps the rest.
Neither changes an answer's meaning. A session that only a lost message had announced is found later: within 3.3 s among 52 backends, and 6.4 s among 400.

The second run had 16 backends and a ramp of 118 s. At 110,000 phones it took 18 cores, of which about 10 were the ramp's own: a new phone costs about 5 ms in all, for its handshake at both ends, its arrival, its mailbox's reading, and its first update's way through NATS.
Then the machine, which other work had filled, ran out of free memory, and the phones' threads stalled in the kernel's compaction. It was ended. With 190,000 phones, most of them silent, the dispatch threads and NATS took 5.6 cores, where the first run's had taken 13.9 with 128,000.
Those two runs differ in their number of backends too, so that is no clean measure of the change.

## The eighth fell behind on 32 cores

Two more runs had a quiet guest of 32 cores, with f85b914c without LTO, a ramp of 138 s, and the ledger and streams on its disk. A watchdog ended each once over 100,000 waits had lasted, **so neither has a verdict on its answers.**

| Phones, and backends | What happened |
|---|---|
| 250,000, and 16 | Waits grew from 115,000 phones on, and passed 100,000 at 175,000 phones. A fifth of the machine was idle throughout. |
| 187,500, and 12 | The steady period held, with about 4,200 waits, on 23 to 25 cores. Then a quarter of the backends were killed, and waits stayed between 28,000 and 194,000 until the zone's cut. They were 430,000 and rising 80 s after that had ended. |

| Cores at 187,500 phones, in one reading of 8 s in the steady period | |
|---|--:|
| The played phones | 8.5 |
| MinIO, with the checks' reads and deletes | 4.3 |
| Backends' workers; their threads for the store; for dispatch | 2.6; 1.0; 0.7 |
| Balancers | 1.6 |
| NATS | 1.0 |
| PostgreSQL, all three | 0.7 |
| Dispatchers; the checks and the judge | 0.5; 0.4 |
| The rest, such as nginx and the kernel's writing | 1.9 |

That is 12 cores for the fleet and its servers, which would be 127 for the whole target. NATS and the dispatch threads took 34 µs a message.

What stands in the way:

- **The phones had nine threads, and took 8.5 cores.** So they had no room for a rush, and every backend saw them as slow. They now have a thread for 10,000, and not 21,000, which is untried at this size.
  At 45 µs a phone and second they would take 11 cores of an eighth, and with the ramp's 6 or more the machine is full. Their time is spread over the real client's timers, with no function over 5% but the kernel's clearing of pages for photos that wait.
- **Why the larger run fell behind was not found.** Its phones took 5.6 cores on twelve threads. The kernel's threads for the disk show in the same readings as the jump, but waits had already tripled. Only 12,800 uploads had ended where about 60,000 were due, so photos were held back first.
  The next run should keep each upload's `network_ms`, `backend_ms` and `store_ms`, which say by whom.
- **The fleet did not get back to normal at three quarters of the machine.** A late update still costs more than a timely one: the dispatch threads went from 0.7 cores to 2.7 and NATS from 1.0 to 3.6. In the first run most saved events were `quiet`, which nothing paces.
  Backends also logged 4.2 million lines about late updates and slow uploads. How much of this is the load's own fault is unknown.

With 3,000, 6,000 and 9,000 phones on three cores, every check passed through all the faults. When NATS's three servers were killed 7.5 s apart, pings waited up to 17 s for its elections.

## Why it did not recover

A depot of 45,000 phones takes 5.5 of a machine's 8 cores. To make it late, the threads that play its phones were held to one core for 20 s, where they need 1.8, and then let go. A subscriber counted NATS's messages by subject.
**The fleet stayed behind, with 60,000 to 70,000 waits where 900 are usual, and stored almost no photo.** Three kinds of work existed only because other work was late:

| While late | Before | The rule now | After |
|---|---|---|---|
| `quiet` events, which are each saved | 2,500 to 8,500 a second | A crowd waits its turn, and a phone that is heard meanwhile has no event. | About 220 |
| Messages between backends about silent phones, with the updates that go round by keepers | 7,000 to 13,000 a second | Each is held to 25 a second for a backend, and to 800 for the fleet. | 500 to 1,100 |
| **Pieces of slow uploads** | 16,476 pieces of 3,764 uploads, in a run that stored 8,875 photos | Bytes that come while the backend is busy say nothing of the link, and make no piece due. | |

The first guess was the first two rows. Pacing them, at 100 a second, took NATS from 0.8 to 1.2 cores down to 0.5 to 0.6, **and the fleet still did not recover in any of three runs.**
What gave the third away was that MinIO, PostgreSQL and the stores' threads were as busy as ever or twice so, with four photos a second stored in place of 187.
A busy backend doles out credit, so every upload trickles. The rule for pieces cut each gap to 0.5 s so as not to blame the link for a wait, but a trickle has no long gaps. So each photo became up to 20 writes and commits, none of them shared, and that kept the backend busy.

With all three, four machines ran the old and the new program in turns, twice each. These are the waits 30 s after the phones were let go:

| | Machine 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 73,800; 41,099 | 2,957; 22,138 | 72,891; 69,240 | 67,896; 63,728 |
| After | 3,062; 1,020 | 1,031; 988 | **39,394**; 1,473 | **21,306**; 2,831 |

All eight runs of the new program were falling, and five of the old were not. The new one also fell less far behind in those 20 s, so it had less to make up.
The price is that a phone on a slow link gets no pieces while its backend is busy. The gain of the last rule without the other two was not measured.

A scenario in `homing-sim/tests/uploads.rs` shows the rule on the virtual clock. Of 47 photos that a starved backend was receiving when it was killed, 12 had pieces before the change, and none has now.

The log's 4.2 million lines were a wrong guess too. Each kind of line is already held to 1,000 a second, and no profile showed them.

## The cost of a message

| Change, each alone, on three cores of a busy machine | Before | After | Kept |
|---|---|---|---|
| A pack every 200 ms, and not 100. NATS; the dispatch thread, µs a message, thin | 27.2, 27.5; 26.3, 26.6 | 14.3; 21.4 | Yes |
| 96 waiting answers wake the dispatch thread before its beat. At 12,000 updates a second: p99, ms; that thread's µs | 55, 55; 11.4, 10.8 | 44, 44; 12.5, 12.5 | Yes |
| Names of up to 23 bytes inline, and a cheap hash for tags: that thread's µs for each of the balancer's | 0.74, 0.68 | 0.69, 0.67 | No |
| A worker prefetches its mailbox's sessions and bodies: the worker's µs | 25.3, 25.8 | 27.8, 26.5 | No |

The last two are [a patch](warming-the-mailbox.patch). The profile had promised more: glibc's allocator had 28% of the dispatch thread, and one copy of the body 15% of the worker. With the patch that copy still had 12%, so it waits for its destination, which is a fresh allocation in a cold session.
NATS pays about 2 ms for a pack on three replicas, whatever its size, so the pace of packs is the one lever on it. A saved ping now waits 50 ms longer on average, and one that follows a pause no longer.
The second run of that change is left out, since other work took its cores, and it ended with 1,579 pings unheard after its 3 s of grace.

Three later runs shared their cores with a full round of checks, and gave 44, 80 and 67 µs in all, with p99s of 0.3 to 4.3 s. The stream then saved 310,000, 283,000 and 749,000 pings a second in packs of 100.
A topic of 40,000 took 5.9 and 6.8 s on those three cores, and the second reached only 18,841. None of these says what a quiet machine would do. Nothing was changed for topics or receipts.

A ping's confirmation still takes the worker's lock. To post it to the worker would move its cache misses there, and so out of the measure, but not remove them. Waiting for that lock did not show in a profile.

## The goals, on quiet machines

Each figure has three runs on a guest of 8 cores of an AMD EPYC that ran nothing else, at 21d0c538 without LTO. Its host was shared, and withheld time in bursts.

| Measure, and its command | Goal | Runs |
|---|--:|---|
| µs a message outside the worker, thin (`costs thin`) | 45 | 39, 41, 33 |
| The same, full (`costs full`) | 20 | 17.5, 17.4, 17.1 |
| Updates' p99 there, in ms: thin; full | 60 | 55, 56, 55; 51, 51, 51 |
| µs a saved ping (`pings.py 4:2000`) | 130 | 50, 63, 52 |
| Mosquitto's CPU for a push over a backend's and NATS's (`costs pushes`, `mosquitto.py`): at 7,000 a second; at 20,000 | 2 | **0.7, 1.0, 1.1; 1.3, 1.0, 1.1** |
| Answers a second when 160,000 are offered (`costs overload`), over those when 45,000 are | 90% | 110%, 105%, 90% |
| Seconds until normal after that | 10 | 6, 4, 6 |
| Pings a second in one stream, on a disk (`packs.py`, nine runs) | 400,000 | **258,000** to 622,000, with a median of 475,000 |
| A topic of 40,000 (`costs topic`, twice in each run), in s | 1.5 | **3.5**, 0.6; 0.8, 1.0; **6.4, 2.6** |
| A receipt (`receipts.py 4:83`): requests; ms of the ledger; ms of the backend | 2.3; 0.5; 2 | **2.5; 0.62, 0.53, 0.84; 2.4,** 1.9, **3.1** |
| The same with twelve backends (`12:250`) | | 2.36; 0.53, 0.65, 0.59; 2.1, 2.7, 2.4 |
| Its p99 in ms; with 3 photos a second | The release's 124 to 140, and 300; 64 to 69 | 341, 334, 353; 38, 33, 58 |

A push takes the worker 15 to 25 µs and the dispatch thread 9 to 13, and Mosquitto 26 to 40 in all. Twice Mosquitto would leave the worker nothing to spare even with no dispatch thread, so that goal needs a cheaper session, and not a cheaper door.
A topic's slow runs shared the 8 cores with its 40,000 played phones, which took more than the fleet did. In the slowest, six phones were rightly named as not having read it.
A receipt's two requests are its write and the check of it. The other 0.4 to 0.5 are proofs and marks, which a thin backend can share among only six receipts without waiting longer.

## What a reader is told

Both libraries passed over whatever a stream had dropped. A consumer with no filter gets every number, so any jump is a loss, and is now given as an event of the kind `missed`, with a position of its own.
An error was the other way. It would end Python's iterator, and a program that merely restarts would then fail at the same place for ever.
A stream that went back to a backup keeps its time of creation, so its new events were passed over too. A consumer now begins with the last message that was read, and a later time on that shows another message.

A reader that was catching up also asked for 1,000 messages at once, or 500 in Python. Of packs that is up to 96 MB, and NATS drops a client for which it holds 64. Each pull is now held to 4 MiB.

The fuzz targets of doors and packs ran for four minutes each, with 8.5 and 12.9 million inputs, and found nothing.

## The whole depot, on many machines

The question, written beforehand: do 2,000,000 phones hold the target's rates for ten minutes, with every answer right, through killed backends and NATS servers, a power cut of the ledger's primary and a zone's cut? Does the fleet with its servers take under 300 cores?
One machine cannot say, since the played phones and MinIO alone fill it at an eighth, and since one ledger, one relay of photos' events and one stream of arrivals must carry the whole.

It gets one run. If that falls behind, it is ended, and one more is made at the largest size that looks likely to hold.
The machines have 8 cores each: 56 for the fleet with four backends each, six for NATS, three for the ledger and one for the judge. That is more than the load needs, since their processors can differ by a factor of two, and the slowest decides. So the cores are counted by their use.

### The whole, once

It ran 21d0c538 without LTO, so with paced events but still with needless pieces. There were 60 machines for the fleet, with 240 backends and 60 balancers. The hosts withheld 40 to 50 cores throughout.

| Period of 100 s | Cores of the fleet and its servers | Updates' answers: p50; p99, ms | Pings heard | Receipts |
|---|--:|--:|--:|--:|
| Steady | 140 | 88; 171 | 224; 8,100 | 530; 10,400 |
| A quarter of the backends killed | 148 | 91; 562 | 238; 7,600 | 557; 12,600 |
| Each NATS server killed | 153 | 89; 6,700 | 451; 18,300 | 591; 328,000 |
| The power cut, and the ledger lost | 122 | 88; 1,600 | 425; 30,400 | 225,000; 319,000 |
| A third cut off, still with no ledger | 143 | 98; 65,000 | 381; 52,200 | 130,000; 231,000 |
| Healed | 197 | 108; 23,200 | 288; 8,500 | 39,400; 132,000 |

The phones' round trips are 20 to 80 ms. A receipt counts in the period in which its photo was due. Of the steady 140 cores, MinIO and its proxy had 53, workers 27, balancers 18, dispatch threads 15, stores' threads 12, NATS 11 and PostgreSQL 4.
The played phones, their dispatchers and the checks took 87 more, and the kernels and the machines' tunnels 53, which makes 281.

**It held the target's rates through the killed backends and NATS servers, and no check found a wrong answer or lost data. It did not pass,** for three reasons.

- **Two machines had about half of their cores withheld from the ramp on.** Their phones never caught up, and in the last minute the program that played them ran out of memory for waiting photos. So the rates above are those of 58 machines: 322,000 updates and 8,050 receipts a second.
  The judge was told by hand that those two would send no record. It then found the topics of exactly their 1,333 members unaccounted for. It checked every ping's bytes and order, but without those two counts it could not have seen the loss of a phone's last pings.
  Their eight backends were often too slow for a roll call, so `offline` took 1.6 s at p50 and 76 s at p99, and each topic took 5 to 10 s. One starved backend in 240 is enough for that.
- **The benchmark's failover manager broke the ledger.** The power cut was mended in 3 s. The new primary then stalled for 5 s, the manager took it for lost and detached its only standby, and nothing could commit until that was undone by hand, 195 s later.
  The manager now waits 8 s, and begins no failover without both standbys. So the zone's cut met no failover, but the run showed an outage of the ledger at full size.
  Updates and pings went on. Photos were refused and sent again whole, one of them nine times, so workers took 76 cores in place of 27. Afterwards 16,000 to 22,000 photos a second were stored, with the primary's 8 cores full.
  The one relay of photos' events got only 4,600 a second of that primary, so 1.45 million photos had not been read back when their machines stopped, and 115,000 had no receipt yet. In the end the stream had each of the ledger's 5,657,494 events.
- **One photo had two events.** Its phone had sent it on two sessions. The check deleted it after the first's receipt, and 8 s later the second's backend found it missing and mended it, which [gives a second event](../docs/events.md#order-and-repeats). That is the check's own doing.

`deploy/nats.conf` suggests a memory limit of 1 GiB. These servers had 16, since each holds every subject and recent ID of its streams. The least that the target needs was not measured.

### A third, with the cures

The second run had the rule for pieces and the mended manager, on the 20 machines whose hosts had withheld least, with three for NATS. It had 666,680 phones and 80 backends, and periods of 80 s, since no more time was left on those machines.
The hosts withheld 16 to 21 cores. The ledger failed over twice, 8 s after the power cut and 8 s into the zone's cut.

| Period of 80 s | Cores of the fleet and its servers | Updates' answers: p50; p99, ms | Pings heard | Receipts |
|---|--:|--:|--:|--:|
| Steady | 43 | 86; 149 | 268; 1,700 | 514; 4,100 |
| A quarter of the backends killed | 48 | 91; 9,100 | 243; 1,900 | 557; 69,000 |
| Each NATS server killed | 55 | 88; 1,100 | 303; 11,400 | 580; 58,200 |
| The power cut | 46 | 87; 169 | 243; 438 | 475; 12,900 |
| A third cut off for 30 s | 46 | 95; 29,500 | 285; 38,600 | 551; 49,600 |
| Healed | 46 | 88; 243 | 243; 425 | 456; 36,400 |

It held 111,000 updates, 66,600 pings and 2,780 receipts a second, and was back at those rates 35 s after the cut had ended. Two machines had 3 to 4 cores withheld for minutes from the kills on, which probably made the receipts' long tail. Unlike the first run's two, they caught up.
Nothing was left over. All 53 million updates were read once and in order, all 32 million pings were heard once and in order, and every photo was read back whole. In the steady period an update's p99.9 was 318 ms beside an echo's 211, and topics of 41,700 took 0.4, 0.5 and 1.6 s.

**The judge still failed it, since three of 1,467,550 photos had two events.** Backends' logs show the same story for each: a copy on a second session ended just after the receipt, when the check had deleted the photo.
The check now waits 30 s before it deletes a photo that took over 2 s. It still demands one event for each photo.

### To run it again

1. Give each machine of `--fleet` 8 cores and 32 GiB for 33,000 phones. The ledger's primary needs 8 cores, and NATS three servers of 8 for each million phones. Clocks must agree within 100 ms.
2. Build `homing` and `bench/dispatch` with `--release`, and put `dispatch-bench` beside `homing`. Each machine also needs the repository, `minio` and `nginx` on its PATH, PostgreSQL, NATS in `.tools/nats/bin`, and Python's `nats-py`.
3. Run this on every machine, as root and in an empty folder that user 65534 can enter, with `HOMING` and `PYTHONPATH` set:
   `python3 bench/depot/run.py --fleet A,... --nats C,... --ledger F,G,H --judge J --phones 2000000 --backends 240 --ramp 200 --ledger-buffers 8GB`
4. Make the two cuts when the judge's says. After the power cut, run the same command there again. The verdict comes about five minutes after the load has ended.

First drop any machine whose host withholds much under load. One such machine fails the run, and slows every `offline` and topic.

## What stands in the way

- **The eighth on one machine of 32 cores has not passed.** By the third's table it needs 16 cores for the fleet and its servers, 11 for the load and the checks, and about 3 for the kernel. That leaves two for a quarter of its phones to dial again, which took a fifth more in that run.
  The played phones and MinIO are half of it, so the fleet is not what fills the machine. One more run of it, with the cures and 64 GiB, filled that memory within four minutes and stopped answering, so it left no figures. Whether it had fallen behind first is not known.
  Waiting photos, MinIO's five unbounded heaps and the photos' files are all in memory, so give it 128 GiB.
- **The whole has not run with the cures,** or with a failover in its zone's cut.
- **Late work is cheaper, but not yet as cheap as timely work.** Far behind, the dispatch threads still take three times their usual CPU, and a photo that is refused for a lost ledger is sent again whole.

## The last try of the eighth

187,500 phones held their steady period on one machine of 32 cores and 64 GiB. Then MinIO's trash, which the benchmark never empties, filled the photos' space. Photos were refused, and a watchdog on memory ended the run during the kills, so it has no verdict.
[With that fault of the benchmark mended](the-depot-after-a-fault.md), the same size passed.
