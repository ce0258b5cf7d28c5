# Explaining one driver's bad afternoon

## The problem

An operator's trial gave one phone a round trip of 400 ms and 15% loss. No log had her name while she was connected. Two lines came 200 s after she left, and showed a healthy 63 ms.
A backend that crashed left no line at all. qlog needed a restart, covered everyone, and had no recovery events. The only histogram began after the phone's own wait was over.
The answer had to cost an idle session and a packet almost nothing.

## Asking the backends

| Option | Verdict |
|---|---|
| A page on the admin port | It has no authentication, and the fleet does not know its addresses. |
| A request over NATS | It would find the driver with one message, but many fleets have no NATS, and an operator needs this most when NATS is the trouble. |
| The fleet's own requests, to every backend | Chosen. It has the fleet secret and the guard against replays already. |

The fleet passes on opaque bytes, and the answer is JSON in numbered parts, so fields can be added. It is made on the process's main thread, and the packet loop has no new test.
`homing status` asks each node for its version in the same way. A field in the heartbeats would have needed no further requests, but would be sent for ever to serve a rare question.
Up to 200 nodes are asked at once, and each silent one takes 2 s. Only fleets of a few backends have been asked.

## What is logged

A photo's time is split by whose turn it is: the network's, the backend's or the store's. The session's task charges the time since its last look whenever it is about to sleep.
An idle session holds one empty pointer for this, which is 8 bytes. A busy backend takes the blame for all of the time that it is busy, even if the link was slow too.

- **A line for every move** was set aside by arithmetic: 30,000 a second of 250 bytes is 650 GB a day.
- **A line for every photo** was built first. In a profile of 874 photos from 60 phones on loopback, in a debug build at `opt-level = 1`, it took 71 of the worker's 1,809 samples, and the log's thread took 30 more.
  The timing and the histograms took 37, which is 2% of the worker and 0.9% of the process. So only uploads of over 1 s, and failed ones, get a line.
- **A limit for each kind of line** existed, but one driver could spend it all. Each driver now has an allowance too, in a table of 16,384 slots chosen by a keyed hash. The two tables take 128 KiB for each backend and nothing for a session.
  Past about 200,000 sessions on a backend, drivers who share a slot begin to lose reports, and a counter shows that.

A backend knows its own losses, but a photo's are the phone's. They are counted from the gaps in the phone's packet numbers, only when a range is forgotten, in what was padding.

A wrong guess: that the backend's round trip would describe an upload. It sends little then but acknowledgements, and showed 7 ms behind a queue of 200 ms. A PING would refresh it, but our client reads that as a sign of loss.
So each of the phone's reports has the phone's own round trip.

## Phones' reports

Waits of one kind and bucket are joined into one entry of 10 bytes. A report has no timer, and follows a ping, an answer, or a photo's start or receipt.
In fifteen simulated minutes with 150 pings and 3 small photos, a phone sent the same 200 datagrams at the same times, and 33,831 bytes against 33,736.

- The first draft also reported at each welcome. That cost a packet for each new session, which is worst just when a fleet is recovering, so it went.
- It also forgot a report once it was written. A test then lost two reasons for reconnecting with a backend that had died, which is the very case that matters. A report is now kept until it is acknowledged, and so may rarely count twice.
- Load tests do not report, so that the simulator's million phones hold nothing for it.

Backends skip kinds that they do not know, and one of c18dcb62 took four photos on one session from a phone that reports.

## Traces

Hooks in loss recovery would cost every session a test each. Instead an observer is shown a few figures after each packet, and finds the events by comparing them:
a packet that leaves the flight unacknowledged is lost. With 5% of packets dropped, a trace showed 102 lost of 1,983. The cost is that a loss has no `trigger`, and that packets given up in a move count too.
In another run it showed 37 where the transport had counted 36 just before, and Cloudflare's `qlog` crate 0.15 reads every record.
A thread writes the files, and a trace ends rather than wait for it. The upload's congestion controller runs on the phone, so a backend's trace cannot show it.

## Alerts

Many states that need a person had only a line in the log: keys of JWTs that cannot be fetched, a certificate that is refused, a restored ledger, a name with no balancers.
One metric and one alert for each would always lag the code. So the logger counts errors, and warnings by module, and two alerts cover them all.
`HomingHandoversSlow` paged for a slow carrier, so a ticket on the phones' own waits replaces it.

Grafana itself was not at hand. Its Foundation SDK for Python read the dashboard back with no field lost, but nobody has seen it drawn.
