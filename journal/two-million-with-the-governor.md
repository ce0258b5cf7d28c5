# Two million phones, with the governor

## The questions, and the runs fixed beforehand

The [first table](where-the-time-goes.md) collapsed under the attack. Since then balancers have [the governor](a-governor-for-balancers.md), and phones send [watches](watches.md). One machine carries only an eighth of the job, so neither has met it whole.

1. **Is the new code worse than cf46680e on several machines?** The slice on four sets of 25 machines. Each set plays both, two sets in each order.
2. **Does `pelican.toml` whole still collapse, and which broken promises are the product's?** One run on 200 machines. It is repeated only if it is void, or after a change that its row names.
3. **What does the loss of a third at the peak cost?** `bench/scale/third-killed.toml`, once, on the same machines.
4. **Do the mends that those suggest work?** Both scenarios once more, on new machines.

**The layout.** Each machine's link is one thread of a tunnel. At 25,000 phones a balancer, that thread took 0.6 to 0.8 of a core in both earlier tables, so the job needs 80 balancers where the file has 16. Nothing else is changed.
Their machines have 6 cores and two packet threads, as in the second table. Backends' machines get 5 cores in place of 4, since the two that were full there had most of the waiting photos.
Phones get 40 machines of 8 cores and not 70 of 4, because bundles grow with pairs of machines and a link is short of packets.

One more run was fixed after those. **Is the tail that of the robbed machines?** The whole job is played once more without the 20 machines that lost most in the run before, so with 72 balancers.

## Every run

Each column is one run with 2,000,000 phones and default settings. The machines are guests on shared hosts, which withheld 17 to 18% of the cores in every run. The first two runs shared one set of machines, and the last three another.
*Before* is b70f838e with a first draft of [the pacer's mend](watches.md), and fat LTO. *After* adds the final pacer, the rule about quotas and the three mends below, as in 74969843, and **its nodes had no LTO.** The simulator and its phones were the first build throughout.

| Times are in ms | Whole, before | A third killed, before | A third killed, after | Whole, after | The same without 20 robbed machines |
|---|--:|--:|--:|--:|--:|
| Outcome | Carried | **Collapsed** | Recovered | Carried | Carried |
| Sessions broken | 0 | **13,630** | 0 | 0 | 0 |
| A move's excess at p50; p99; p99.9 | 162; 887; 2,406 | 344; never | 206; 1,884; 4,284 | 175; 858; 1,800 | 173; 869; 2,035 |
| That of its bare twins | 151; 934; 2,298 | 244; 38,339; 55,771 | 197; 2,849; 7,971 | 165; 938; 2,474 | 162; 888; 2,918 |
| Each move beyond its own twins | 11; 113; 456 | 12; never | 13; 235; 1,126 | 11; 149; 661 | 12; 140; 614 |
| P8 | 552,068 | 1,432,622 | 1,100,783 | 747,967 | 687,480 |
| Of those, with twins as late; less late; on time | 408,195; 141,241; 6 | 619,635; 531,123; 278,661 | 806,069; 293,226; 161 | 514,076; 232,033; 101 | 470,179; 214,923; 154 |
| P2; P4; P12 | 0; 21,299; 40 | 2,442; 11,027,635; 17 | 1,246; 47,436; 58 | 0; 6,065; 198 | 2; 11,659; 4 |
| An update at p99; p99.9 | 1,200; 7,938 | 60,850; 66,028 | 4,960; 14,295 | 2,059; 11,313 | 2,523; 17,056 |
| From a crash to the next session at p50; p99 | 1,154; 9,265 | never | 4,129; 23,200 | 1,219; 7,057 | 1,411; 38,404 |
| A photo at p50; p99 | 1,019; 32,047 | | 5,624; 60,588 | 1,252; 46,465 | 1,282; 50,463 |
| Photos confirmed; unfinished | 1,160,464; 3,149 | 502,639; 578,416 | 965,948; 126,466 | 1,145,626; 18,402 | 1,147,143; 17,062 |
| False alarms | 84,025 | 13,291,929 | 125,143 | 55,727 | 76,706 |
| Cores of backends; of balancers | 43; 38 | 61; 55 | 65; 43 | 61; 47 | 61; 45 |
| The simulator's lateness at p99.9 | 1,512 | 23,757 | 725 | 840 | 25,526 |

P1, P5, P6, P7, P9 and P11 held in all five, and P3 in all but the collapse. The simulator ran too late in each to prove P2 and P12.

**Leaving out the robbed machines gained nothing.** Others took their place, and the hosts withheld 16.8% in place of 17.7%. At least one machine of phones then ran up to 42 s late, which probably made that run's slow reconnections. So the question about the tail is open, though [the last machines](where-the-time-goes.md#the-third-table-74969843-at-full-size) were mostly robbed ones.

### The slice, beside cf46680e

Each set had 5 machines of phones, 10 of balancers and 10 of backends. Neither build had LTO, both had the new simulator's phones, and *new* is the code before the mends. Another 100 machines joined the network during each set's first run. Rows are in the order of the runs.

| Set | Nodes | Excess at p50; p99.9 | Twins' | An update at p99; p99.9 | Crash at p99 | P4; P12 | P8 with twins on time | Cores of backends; of balancers |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | cf46680e | 93; 445 | 85; 439 | 3,946; 8,110 | 10,174 | 0; 47 | 2 of 2,149 | 7.0; 3.2 |
| 1 | New | 104; 423 | 93; 396 | 190; 750 | 1,390 | 0; 10 | 0 of 1,391 | 6.1; 3.7 |
| 2 | New | 118; 472 | 106; 445 | 215; 861 | 1,372 | 0; 0 | 1 of 2,795 | 5.5; 4.3 |
| 2 | cf46680e | 116; 586 | 107; 553 | 3,955; 8,143 | 10,240 | 0; 2 | 0 of 3,802 | 7.0; 3.6 |
| 3 | cf46680e | 107; 455 | 96; 408 | 3,961; 8,114 | 10,166 | 0; 0 | 5 of 1,787 | 6.7; 3.2 |
| 3 | New | 116; 583 | 106; 612 | 918; 7,811 | 1,994 | 1; 0 | 3 of 4,758 | 5.8; 4.1 |
| 4 | New | 107; 534 | 96; 475 | 416; 3,391 | 1,430 | 0; 0 | 1 of 4,397 | 5.4; 4.0 |
| 4 | cf46680e | 118; 631 | 109; 457 | 4,059; 8,315 | 10,191 | 0; 0 | 6 of 6,133 | 6.7; 3.7 |

Moves follow their twins in both. Updates are 4 to 20 times as quick at p99, a crash is found 5 to 7 times as soon, and the fleet's cores are the same.

## The collapse

Within two seconds of the kill the surviving balancers' links were full, and they stayed so for the remaining 70 s. Phones sent 44 Gbit/s where 20 were usual, and workers sent 800,000 Retries a second for 8,000 new sessions.
Each balancer's link dropped about a third of what it was given, and some packets were seconds on their way. A balancer heard 37 of the 267 workers on average. Several machines' workers were not heard for 12 s, so their phones were reset, and those are the broken sessions.

**Throughout, the workers measured a queue of 1 ms, and called themselves only busy.** So no phone was told to be thrifty, and no new client was put off.

### Finding it on the virtual clock

The simulator could not show it. Fleets of 6,000 and 9,000 phones lost a third behind links with queues of 20 to 600 ms, with stalls, and with a slow thread, and all recovered. Links with a queue of 1 s and many stalls did choke, but already in the ramp.
What the real machines had was **two bottlenecks in a row:** a thread that is a little short, and behind it a link that is shorter still and queues for seconds. `links.outbound` now makes that, and the virtual fleet then collapsed too.

A trace showed the cause in four lines. The balancer reported a pressure of 0.3 to 0.6, which asks for nothing. Workers took any reported pressure as the whole explanation of that lane's delay, and counted the delay as zero.
So while the link's queue grew from 30 to 700 ms, they saw none, and lent the photos their credit again. That rule came with [the governor](a-governor-for-balancers.md), so no release had it.

### Three mends

1. **A pressure explains only the delay that it can cause.** The delay counts as usual if the pressure is under 0.9, or if it is over 200 ms, which is longer than a governed thread lets its own queue be.
2. **Watches draw resets by a ration.** They had told all 667,000 orphans within about a second, where pings would have taken ten. A thread now answers 256, and then 200 a second and one for each 32 watches.
3. **A backstop takes no excuses.** If half of a worker's probes are 300 ms late, or an eighth are lost behind a queue, on several lanes, it lends no credit and books new clients' returns at the pace of its links.
   After half a second it is full. That is [paced-returns.patch](paced-returns.patch), with a gap that follows the bytes which the links carry.

These are 6,000 phones on six balancers and three backends, on one seed. Cells give the violations of P4, and the moves' p99 in ms. For so small a fleet the ration was scaled down thirtyfold. The backstop was an earlier form, which counted a loss behind any delay of 5 ms.

| Mends | Links of 1,200 packets a second | Of 1,000 | Of 900, stalled for 15% of the time |
|---|--:|--:|--:|
| None | 4,652; never | 2,886; never | 563; never |
| The ration alone | 4,082; never | 1,691; never | 563; never |
| The backstop alone | 3,405; never | 3,151; never | 8; 1,503 |
| The pressure's rule alone | 0; 362 | 2,883; never | |
| That and the ration | 0; 283 | 0; 497 | 12; 1,792 |
| All three | 0; 283 | 0; 497 | 0; 732 |

`pressed-balancers-hide-their-links-queue` keeps a smaller such fleet. On three seeds its moves' p99 went from never to 306 to 387 ms. It was not played with each mend alone, and each has unit tests of its own.

The older `lost-zone-leaves-sessions-unanswered` then passed on its one seed. On seeds 1 to 6 it has 0, 176, 1, 0, 1 and 0 violations, against 298, 70, 142, 220, 0 and 1 before the mends and the final pacer. So it is better but not cured, and the case now plays a seed that shows it.

On the real machines, 90% of the orphans had a session again within about 10 s, and pings and moves were back at their rates after 3 s. Photos fell to a fifth for 9 s, and were back at their rate after about 35. Their backlog was not worked off, because the remaining links carried little more than that rate.
**The three were played only together there,** on other machines than the collapse.

### Wrong guesses

- **That the workers were blind to loss.** The links' counters of drops suggested it, and the backstop was built first. Alone it did not stop the collapse, since the queue was too long by the time that it acted. A Retry that comes after its handshake was given up tells the phone nothing.
- **That the orphans' rush was the cause.** It is the trigger, but with the ration alone the fleet still collapsed, a few seconds later. We should have traced before we built anything.
- **That a mild pressure might explain 110 ms,** as of a quota's pause. Moves' p99 was then 689 ms in place of 283.
- **That any loss beside a delay is a full link.** A reader showed that an idle fleet with 15% of random loss and 3 ms of delay then took 9 s for a photo, in place of 0.9. A loss now needs 20 ms, and that case is as it was.

### What the mends cost

- **Photos probably wait longer on robbed machines.** In the whole job, the workers' mean level of load after the ramp was 0.3 to 0.5, against 0.1 to 0.3 before. A photo's p99 went from 32 to 46 s, and an update's from 1.2 to 2.1 s. Those runs differ in their machines and in LTO too, so the share of the mends is not known.
- **A watching phone can hear of a crash as late as one that does not watch,** when over 3% of a large fleet dies. With XDP sound watches earn no ration, so that begins at 256 sessions a thread. Replays of a dead ID can use up a ration too. Neither touches P2.

## Whose are the broken promises?

- **P8 is nearly all the machines'.** The typical move took 11 ms more than its twins, and 101 of 747,967 late ones had twins that were on time. But a third had twins that were late by less, and those are a mixture that this control cannot part.
- **P4, P2 and P12 have no twins,** so none can be shown to be the machines'. P4 counts two packets in a row with no answer in half a second, and over 1% of the bare twins took longer than that. We did not trace single cases.
- **The updates' tail is the product's answer to the machines.** A worker on a robbed host calls itself full, and holds updates for up to 5 s. A few balancers slowed their watches thirtyfold, and short ones dropped watches first. We did not measure each cause's share.
- **The photos' tail is too.** Credit aims at a queue of 3.5 ms, on machines whose bare round trip took 98 ms at the median. A few workers had up to 2,100 photos waiting, where the mean was 50.

## What stands in the way

The goal of 200 ms at p99.9 cannot be shown on these machines, since bare datagrams take 165 at the median. It needs machines with cores of their own, and links that are not threads.
The product's own next step is to move work off a robbed machine. The worst backend's host took 59% of its cores throughout, and its moves took 650 ms in the mean against 150, yet it still carried four fifths of the usual number.
Ten million sessions were not tried, since the goals at two million do not hold.
