# The depot after a fault

## The problem

[A depot of 187,500 phones](the-depot-in-one-command.md#the-eighth-fell-behind-on-32-cores) had never recovered from killed backends, and no run at that size had a verdict. Nobody had shown which loop kept it down.

The question for a whole machine, written beforehand: does that depot still fail once the benchmark's own faults are mended, and by which loop? Its backends had 15,625 phones each, and one ledger and one relay served them all, so a smaller depot cannot say. One guest of 32 cores answers it.

## The benchmark

| Its fault | The cure |
|---|---|
| MinIO keeps what is deleted for five minutes, whatever `MINIO_API_DELETE_CLEANUP_INTERVAL` says. At 780 photos a second that is 58 GB. | Each machine empties that folder every second. |
| Each waiting photo took 250 kB in the played phones, and MinIO's heaps had no limit. | A photo is a slice of one random buffer, and each heap has 1.5 GiB. 187,500 phones took 24 to 54 GiB. |
| One run had four faults and took 15 minutes, and it said nothing of recovery. | `--fault` makes one, ends when the depot is back, and prints a verdict. That takes two to four minutes. |
| All updates were plain, from a dispatcher that waited for each answer. | A fifth are kept, and a tenth more have a key. `--heedless` sends each through NATS when it is due, and makes three tries a second apart. |

The verdict asks that `read` answers and receipts reach 95% of their earlier rates within 30 s of the fault's end, and that five backlogs clear within five minutes. It goes by windows of 6 s, so 5 or 6 s means at once.
In a surge it judges only `read`, and prints the receipts beside it, since [an overloaded fleet](../docs/overload.md) holds photos back on purpose. With `--control` the judge still finds all nine planted faults.

Every figure here is of a release build without LTO. The ledger, the streams and the bucket were in memory, so no fsync had a cost.

## The large collapse did not come again

With the benchmark mended, the unchanged b17a84e4 **passed the run that had always failed.** It had 187,500 phones, 12 backends, plain updates and all four faults, in periods of 50 s. Every check passed, and nothing was left over.
It also came back from the loss of 3 backends in 15, with kept and keyed updates: `read` at once, receipts after 13 s, and the last backlog after 25 s.

So the last try's failure was the trash, as its journal had said. The try before it ran f85b914c, whose [needless pieces and events](the-depot-in-one-command.md#why-it-did-not-recover) have since been cured. That build was not run again, so how much of its failure was theirs, and how much the trash's, stays unknown.

**The fifth of the machine that was idle was not spare.** With 75 to 106 threads waiting for a core, the guest left 20 to 23% of each core idle, and no run used over 26 of its 32 for long. Its kernel is told to pack work onto few processors, which is the likely cause.
So 187,500 phones with kept updates, at 24 to 25 cores, are all that such a guest holds, and not four fifths of it. The 250,000 phones that fell behind in their ramp had simply filled it.

## What a fault costs

These are of b17a84e4 and 187,500 phones, when 3 backends in 15 are killed. Each pair of figures is of the 20 s before the kill, and the 20 s after it.

| | The shipped dispatcher | One that never slows down |
|---|--:|--:|
| `read` a second | 31,200; 31,300 | 31,000; 22,000 |
| Receipts a second, of 781 that are due | 934; 589 | **392**; 78 |
| NATS messages for each `read`; for each receipt | 0.17; 1.25 and 5.7; 67 | 3.2; 9.1 and 256; 2,556 |
| Ledger statements for each `read`; for each receipt | 1.4; 1.8 and 47; 96 | 1.7; 2.7 and 134; 766 |
| Phones' bytes for each byte stored | 1.07; 1.23 | 1.21; 2.30 |
| Handshakes for each phone | 0.00; 0.21 | 0.00; 0.21 |
| Cores of workers | 2.9; 3.4 | 2.8; 3.0 |
| Of dispatch threads | 0.9; 1.7 | 1.6; 2.6 |
| Of the threads for the store and ledger | 1.7; 1.7 | 1.8; 1.7 |
| Of NATS | 0.7; 2.1 | 2.8; 3.9 |
| Of PostgreSQL | 2.8; 3.2 | 3.6; 3.9 |
| Of MinIO | 4.6; 2.8 | 2.2; 1.0 |
| Of the played phones | 7.9; 7.8 | 7.3; 6.9 |
| Mean lateness of those phones' timers, ms | 2; 6 | 8; 21 |

The second column was past the machine's capacity before the fault, as its receipts show. Each orphan dialled once, so handshakes do not feed back.
**Photos come last, so every core that a failure takes is taken from receipts.** That is why receipts are the first figure to fall, whatever the loop.

Neither the played phones nor MinIO was the cause. The phones' timers stayed within 21 ms, and MinIO used less after the fault than before it. In the second column a photo waited 0.2 s for the store and ledger, and 28 s for its worker's credit.
The first column is the control for the second, with the same phones, bucket and kill.

### The loops that were measured

1. **Kept updates for connected phones.** From 12 to 26 s after that kill, every phone was back. Yet 2,600 updates a second were committed as `kept`, and mailboxes were read 2,800 times a second, where 10 are usual. Each commit [marked its mailbox unread again](bugs/kept-updates-keep-a-fleet-down.md).
   Each also called the roll and hurried a renewal, so calls went from 13 to 184 a second and renewals from 28 to 166. The dispatch threads fell behind, dropped 7,900 messages a second and answered 9,700 with `backed-up`, and those were tried again. It lasted for 49 s. The shipped dispatcher waits for each driver's answer, and so starves this loop.
2. **[A deferred photo was sent whole at every try.](bugs/deferred-photo-is-sent-whole-at-every-try.md)** After a minute with no ledger, phones sent five times their usual bytes.
3. **[Each reading of a mailbox scanned every kept update.](bugs/mailbox-reading-scans-every-kept-update.md)** That showed in only one run, of a later commit, since it depends on PostgreSQL's statistics. It took PostgreSQL from 3 cores to 10.

On ten cores, a surge showed the first loop too. These are rates from 6 to 26 s after its end, with the dispatcher that never slows down. The sizes differ, and each run had about nine cores in use before the surge.

| | b17a84e4, with 50,000 phones | 059cf38a, with 40,000 |
|---|--:|--:|
| Answers of `kept`; readings of mailboxes | 1,254; 1,444 | 10; 14 |
| Roll calls; renewals | 202; 171 | 22; 26 |
| NATS messages for each `read`, where about 4 are usual | 13.2 | 4.4 |
| Seconds until receipts were at 95% | 38 | 8 |

### A second wave

A minute after the killed backends have returned, the others even out, and [that does not pause for a full fleet](bugs/evening-out-overloads-a-full-fleet.md). The first runs had ended before it, so `--fault backends` now watches for 100 s.

## Each fault, with the cures

These ran bd36a686, once each, on ten cores with 15 backends and three balancers. That commit has the cures of the first two loops, and not yet that of the third. **No check found a wrong answer or lost data in any of them.**
The shipped dispatcher had 50,000 phones, so 8,300 updates, 5,000 pings and 208 receipts a second. The other had 40,000, since NATS costs it more. Each time is in seconds from the fault's end.

| Fault | Dispatcher | Cores in use before it | `read` at 95% | Receipts at 95% | The last backlog clear | Also |
|---|---|--:|--:|--:|--:|---|
| A fifth of the backends killed | Shipped | 8.6 | 5 | 5 | 11 | Receipts later fell to **40%** for ten seconds, in the second wave. |
| | Never slows | 8.7 | 5 | 5 | 7 | They fell to 91%. |
| NATS away for 5 s | Shipped | 9.3 | 5 | 17 | 37 | |
| | Never slows | 9.0 | 7 | 15 | 15 | |
| The ledger's primary lost | Shipped | 7.3 | 6 | 6 | 18 | The failover came after 8 s. |
| | Never slows | 8.3 | 6 | 6 | 12 | |
| Backends restart in turn | Shipped | 7.9 | 6 | 6 | 14 | The restarts took 124 s. |
| | Never slows | 8.3 | 5 | 5 | 9 | They took 55 s. |
| Five times the load for 10 s | Shipped | 8.3 | 6 | 6 | 58 | Meanwhile `read` was at 294% of the capacity, and receipts at **28%**. |
| | Never slows | 9.2 | 6 | 18 | 114 | 290%, and **5%** |

**The capacity is only bracketed.** A full round of checks and other builds shared the machine, and took up to 2.5 of these cores. 50,000 phones just held when they had eight cores, and 70,000 did not hold on nine. So these loads are about four fifths of it, give or take a tenth.
The surge's percentages take the usual rate for four fifths of the capacity. They pass 100 because updates get the cores that photos give up.

One earlier surge, of 059cf38a and 50,000 phones, failed: its waiting photos had not cleared after 200 s. Other work had left it only the eight cores that its usual load needs.

### 187,500 phones

Each lost 3 backends in 15, with kept and keyed updates and the shipped dispatcher, on a guest of 32 cores that it filled. So none is a run at four fifths of the capacity. The later two had another guest, which gave about 23 cores where the first gave 25, and whose host withheld some in bursts.

| Commit | Before the fault | `read` at 95% | Receipts at 95% | Waiting photos clear | Answers and data |
|---|---|--:|--:|--:|---|
| b17a84e4 | It had caught up with its ramp. | 5 | 13 | 25, but the run ended before the second wave. | All right |
| bd36a686 | Its ramp had fallen far behind, and 48,000 photos waited. Its host had withheld many cores, which may not be the whole cause. | **About 50**, by the third loop | **Not in 133** | **Not in 133** | **One kept update was answered `offline`.** The run was ended before its last checks. |
| The same day's code, with the third cure | It held its rates, with 16,000 photos left from its ramp. | 9 | **About 20, and then the second wave took that back.** | **Not in 133** | All right |

That wrong answer came of a change made just before, by which a full worker could refuse to keep an update. It is cured.

## What is missed

- **The first row does not pass at 187,500 phones,** once it is watched through its second wave. A full machine has nothing to work a backlog off with, and the wave adds to it. Whether the newest code is slower at this size than b17a84e4 is not known, since they did not share a guest.
- **An eighth of the target, 250,000 phones, does not fit on 32 cores** beside its played phones and MinIO, which take about half.
- **Receipts do not keep 90% in a surge,** since photos wait for updates.
- Each row ran once, and not three times. No row had a real disk, or backends on cores of their own.
