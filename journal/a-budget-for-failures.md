# A budget for failures

**The problem.** After one fault, a fleet that had carried its kept updates with ease [never did so again](bugs/kept-updates-keep-a-fleet-down.md). Wherever dispatch fell behind, a failure cost more than a success.

**The method.** [`bench/recovery/run`](../bench/recovery/run.py) plays one fault under a steady load, and checks every answer. These runs had four cores of a busy machine, without LTO, and each figure is from one run.
Three cores could not always carry the first report's updates of 4,000 bytes. So by default they have 2,300, and the ledger has half of a core.

## The loops

With 16,000 phones and 5,300 kept updates a second, NATS was away for 5 s.

| | Before the fault | b17a84e4, 10 s after it | 60 s after it | Now, 6 s after it |
|---|--:|--:|--:|--:|
| `read` a second | 5,330 | 118 | 522 | 4,760 |
| The ledger's statements for each `read` | 0.2 | 95 | 13 | 0.2 |
| NATS's messages for each `read` | 2.0 | 155 | 34 | 2.3 |
| Requests that the ledger's queue refused, a second | 0 | 2,400 | 3,600 | 0 |
| Receipts a second | 67 | 3 | 0 | 57 |

With a whole core for the ledger, b17a84e4 took 37 s, both after that fault and after two of its three backends were killed.

1. **An update for an unread mailbox was committed, and that made the mailbox unread again.** This alone kept the fleet down.
2. **Updates could fill the ledger's queue,** and were served oldest first, so each was begun as its dispatcher gave up.
3. **Each miss and each commit hurried a renewal,** up to 20 a second on every backend. Every backend could also call the roll as often as a keeper does.
4. **A full worker took every update into its sessions,** where each waited past its deadline. A kept one was then committed and sent again, past the gate that sheds new ones.

## The rule

A fault's work is done once for each driver, and not once for each update. What an update may use beyond that is paid for by timely answers, and it waits for nothing past its deadline. [`budget.rs`](../crates/homing-dispatch/src/budget.rs) holds the deadlines and the accounts.

| Loop | Cure | What it gained by itself |
|---|---|---|
| 1 | The update waits for the reading, and its mailbox is read first. A backend that may have missed news reads the mailbox again for each update. | The table's last column. No update was committed, and the fleet was normal within 9 s. |
| 2 | A round of prompt answers doubles the places at the ledger, and a round that takes over 0.5 s halves them. A line that stands is served newest first. | In the simulation, at four times the ledger's capacity, 110 of a possible 125 commits a second were answered `kept`. With no limit, none was. |
| 3 | Only a roll call hurries a renewal. A call that only tells of commits waits 4 ms for each backend, up to 2 s. | In the simulation, 32 backends made 246 renewals a second, against 540. A fleet of 400 makes 250 calls a second for news, against 1,000. |
| 4 | Once most reads take over 1.5 s, full workers get only a second's reads at a time, and doors withhold credit. Ten timely reads pay for one commit of an update that was held back. | The next table. The two parts were not measured apart. |

For the fourth, three workers shared an eighth of a core. They could send 2,500 to 4,000 updates a second, as the machine's load varied, and were offered 6,000 for 24 s.

| | Without that cure | With it |
|---|--:|--:|
| Plain: `read` a second in the last 18 s; seconds until normal | 1,630; 18 | 3,120; 6 |
| Kept: the same | 1,050; 15 | 1,690; 6 |
| Kept updates that waited for connected phones, at most | 18,500 | 990 |

## Other faults

These are the seconds from each fault's end until `read` answers were at 95% and nothing piled up. No answer was wrong.

| Options of `bench/recovery/run` | Seconds |
|---|--:|
| None | 6 |
| `--update-bytes 4000 --share 1`, which is the first report's load | 12 |
| `--fault backends`, which kills two of three. Phones were still dialling after 23 s. | **32** |
| `--fault backends --backends 5 --killed 1 --phones 9000 --dispatcher impatient` | 6 |
| `--fault ledger --phones 9000 --dispatcher impatient` | 3 |
| `--beside` cf46680e, with `--phones 3000 --share 1 --dispatcher impatient` | 3 |

## What was set aside

| Option | Why not |
|---|---|
| A share of the ledger's queue and larger readings, alone | On cf46680e that recovered in 25 to 50 s. Each update still makes its mailbox unread, so it only wins a race. |
| One bucket of tokens for all that a failure causes | Many connected phones are suspended, and their updates must be kept however few are read. So only a worker's own word that it is full draws on the tokens. |
| A window on all updates that await phones, cut by each late read | An app may take seconds to confirm, and a list is a burst. Both would have been refused on an idle backend. |
| A budget of retries in the dispatcher's library | After a short outage nearly every try is a retry, and each would have been given up. The library already has a window and growing pauses, and obeys the door's credit. |
| A deadline from the dispatcher, in each request | It needs a new header, and helps only those who send it. The deadlines count from the first backend instead. |

## What went wrong

- **Lateness was first judged by the quickest answer of all time.** A test from outside raised an idle ledger's round trip to 150 ms. Every answer was then late, the places stayed at eight, and 1,482 of 1,800 updates with keys were refused. All are read now. A backend that has had its fewest places for 2 s also takes its present wait for the ledger's own.
  To take that wait at once, or to allow twice as long on top of it, let 40 simulated backends raise each other's limits until commits missed their deadlines. A floor of 128 places gave a starved ledger 1,200 reads a second for 700, but stopped all `kept` on the simulation's slower one.
- **An update whose mailbox could not be read tried no other session.** So a dead session on a backend without the ledger hid a sound one elsewhere. It now goes on to that.
- **A kept update was once answered `offline`,** in a depot of 187,500 phones. Its driver had just reached a full worker, so its commit was taken for a rescue, and none was left. Such an update is now always committed.

## What it costs

- While the ledger is away, a kept update for a driver who has just arrived gets its `unknown` after 3 s, and not at once.
- An update with a key no longer skips its check because the ledger is busy, but only because it is silent. That skip could show a replaced update on another phone. With nine times a ledger's capacity offered, b17a84e4 had five times that capacity read unchecked, where the rest is now `backed-up`.
- In a fleet of 400, `kept` can take 1.2 s longer.
- A full worker answers `unknown` or `backed-up` for some updates that it used to keep.

## What is left

- If the ledger's round trip suddenly rises to 350 ms, the places first fall, and take about 8 s to come back. In the first 12 s, 1,001 of 1,800 updates with keys were `backed-up`. A test in `budget.rs` is known to fail for that.
- With a fifth of a core for the ledger, which 500 updates with keys a second nearly fill, some runs read only half of them for half a minute, and others read all. One run of b17a84e4 read all of 600. The cause was not traced.
- Kept updates on full workers were read at about two thirds of the rate of plain ones, and photos nearly stop meanwhile, since the governor serves them last.
- After 24 s at eight times its usual load, the library took 30 s to work off its own window of retries, which is its patience.
- `backed-up` names no `via`, so a dispatcher that follows cf46680e's manual goes back to the dearer subject in an overload. That took 5 to 18 messages for each `read`. The manual now says to keep to `via`.
- The backlog's 200 ms, the patience of lists, topics and doors, and the paces of searches for a silent phone's other sessions are still each module's own.
