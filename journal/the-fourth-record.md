# The fourth independent record

Someone who wrote none of the product recorded what clients sent and got back under load and faults, and judged that against a list of the promises with a checker of their own, which is not in this repository.
[An earlier check](checking-the-promises-of-0.3.md) used the project's recorder and audit.

The programs were debug builds of 83efc869, on a shared machine whose load was 50 to 110. **The fixes that followed that commit were not recorded again by this check.**

## The runs

There were 55 records, with 1,141 faults and procedures.

| Kind | Runs | What |
|---|--:|---|
| Depot | 13 | Two regions, with 6 balancers and 4 backends, on one bucket, ledger and stream, under our apps and couriers on aioquic. The faults were kills, pauses, cuts, drains, lost state, failovers, and a flaky, refusing or wrong bucket. Meanwhile token keys, secrets, certificates and the bucket's keys were replaced, and `delete` raced uploads. Variants had a split ledger, a folder, SQLite, wrong clocks, and an upgrade from a895c637. |
| Air | 8 | 10 to 16 apps on the phones' bindings, each behind two links that recorded every packet, through moves, rebindings, dead and lossy links, blocked UDP, replays and killed sockets. The checker decoded IDs with its own code. |
| Pressure | 6 | Backends with a budget of 32 MiB, seven kinds of hoarder, and modest apps. In the one heavy run that was inspected, buffers reached 30 MiB, and the process 134 MiB. |
| Gateways | 2 | An earlier test's load, with the manual's check of a signature. |
| Scenes | 26 | 13 scripted scenes, twice each, with no load. |

The counts leave out three more runs. In two, the flags were the harness's own: it took DNS packets for IDs, and used a key before it was installed. The third had 255 failed handshakes while nodes of a895c637, which has that known bug, were given bad chains.

Each of the 141 rules caught a planted fault. A plant corrupts one passing case in the parsed record, and the whole record is then judged again.

## What was flagged

| Rule | Flags | What they were |
|---|--:|---|
| An ID is on one link and port | 38 | [A killed socket sent its ID on another network](bugs/killed-socket-sends-its-id-on-another-network.md). Each of the 32 that were traced followed a kill. |
| An update's delay beside a cold standby | 1 | [A busy worker stopped the standby's keep-alive](bugs/busy-worker-delays-an-update-by-a-standby.md). That matches the packets, though the record has no sample of the load. |
| No node panics | 3 | [An abandoned repeat panicked in the store](bugs/abandoned-repeat-panics-in-the-store.md), 17 times. |
| No upload is dropped | 4 | The harness left before it read the last outcomes. All four were stored. |
| A photo's rate; a move's lost packet; the demo | 2; 1; 1 | These were not traced, and are probably the starved machine's. The emulated radio ran up to 230 ms late, and the demo said that it was overloaded. |

A fourth bug came from reading: [`delete` succeeded in a wrong bucket](bugs/delete-succeeds-in-a-wrong-bucket.md). All four have since been fixed.

One rule was loosened after it failed. It now excuses a `verify` during which the bucket's address was wrong, which twice named sound photos as `missing`. That was a known issue then.

## What was checked in part

- The brief's promises of roaming were checked with only a dozen phones, and stock clients only with aioquic.
- The times of moves, standbys and bridges were judged only away from faults, with 60 ms of slack, and several have under 10 cases.
- A gateway's memory was checked only for named services, and a bucket's keys under load only from a file.
- The scenes had no load. They covered three of the transport's limits, forms of deployment, proxies, the ledger's TLS, an address's share of sessions, forged messages inside the fleet, tickets, random IDs, the demo, the names of metrics, the chart's quorum, and an upgrade of `homing up`. The search of heaps for a retired secret had no positive control.
- The router's recipe was checked only by the project's own script, which passed once.

## What was not checked

- **Scale and speed,** which need a release build and a quiet machine: two million phones, a simulation on many machines, the phones that a core serves, and the ledger's rate.
- **XDP.**
- **Restores and moves:** noticing a restore, `recover`, `import`, and a split of a live ledger. [The test of the operator's procedures](following-the-operators-procedures.md) followed those.
- **The order of items.**
- **Upgrades:** the live steps from c18dcb62, and that programs need only the listed changes.
- **The package and the image.**
- **Floods,** the turns of uploads, the shedding of flooders, and the memory of TCP forwarding and HTTP/3.
- **NAT64,** lookups on each network, the memory of 16 networks, and policers.
- Any promise that no rule below names.

## The counts

| Rule | Cases | Flagged |
|---|---|---|
| an altered or expired token is never welcomed | 4435 | 0 |
| replays and altered copies stall nothing | 63 | 0 |
| no plaintext on the air | 2771 | 0 |
| one address gets four fifths of 20 sessions, and another is served | 2 | 0 |
| recorded and altered node messages, drains and goodbyes too, do nothing | 2 | 0 |
| forged ICMP ends no session | 2 | 0 |
| a certificate's client is served, with no ticket | 2 | 0 |
| a retired secret is in no heap | 2 | 0 |
| a ticket resumes for six more epochs | 2 | 0 |
| of 50,000 random IDs, most are judged and none reaches a worker | 2 | 0 |
| bytes are a true prefix | 11506 | 0 |
| a forged address gets at most 3 times its bytes | 87 | 0 |
| none of 40 moves in a row stalls | 32 | 0 |
| a balancer sends an ID only to the worker that it names (batches of 100) | 3820 | 0 |
| a handshake's ID is on one link | 195 | 0 |
| an update's answer is true | 2733 | 0 |
| read means confirmed | 17317 | 0 |
| offline sent nothing | 110 | 0 |
| an update shows once, and in order | 16416 | 0 |
| a list's read and offline are true | 3255 | 0 |
| a saved ping is in the stream | 11588 | 0 |
| an item has one true event | 13185 | 0 |
| events are numbered with no gap | 20344 | 0 |
| pings are kept once, and in order in a run | 13181 | 0 |
| streams survive | 1894 | 0 |
| a connection reaches its service at most once | 11506 | 0 |
| requests succeed | 6141 | 0 |
| a 200 is whole both ways | 10034 | 0 |
| a request arrives at most once | 10102 | 0 |
| PROXY identity | 11174 | 0 |
| identity, signature, no forged header | 10039 | 0 |
| a client's reset is no end | 2319 | 0 |
| a download that ends is whole | 4440 | 0 |
| a service's reset is no end | 2261 | 0 |
| an upload that ends is whole | 8811 | 0 |
| passed on though the sender has gone | 3420 | 0 |
| a stream of 2 kB is served, or refused as safe to retry | 6428 | 0 |
| a kept update is shown | 287 | 0 |
| a connected driver is not offline | 89 | 0 |
| photos at MTU 1,500: by direct return, IPv6, an unlisted address, and a plain UDP front | 2 | 0 |
| no welcome in either region after revoked | 413 | 0 |
| revoked closes sessions in both regions | 93 | 0 |
| the demo ends well with no other server | 2 | 1 |
| two bodies get receipts only across a --forget | 16137 | 0 |
| what no delete selected is listed, with its digest | 2742 | 0 |
| a conflict has a rival that was not forgotten | 9107 | 0 |
| a repeat is no conflict | 9107 | 0 |
| a folder's plain name is the listed photo | 4108 | 0 |
| a repeat brings no erased item back | 820 | 0 |
| delete succeeds with no fault | 1712 | 0 |
| deleting a driver leaves no object, row or body | 13 | 0 |
| what delete selected is gone from the list and the bucket | 498 | 0 |
| verify beside deletes names nothing missing or damaged | 172 | 0 |
| the chart's quorum for 1 to 5 balancers | 2 | 0 |
| commands succeed after the faults | 65 | 0 |
| the operator's commands | 14 | 0 |
| a drain exits 0 | 18 | 0 |
| a drain exits 0 | 74 | 0 |
| a bad chain is never shown | 9607 | 0 |
| a renewal shows within 10 s | 8059 | 0 |
| no handshake fails in TLS | 16326 | 0 |
| no other procedure or fault ends a session | 126 | 0 |
| a good token is never called bad | 4763 | 0 |
| a removed key's token is refused | 1308 | 0 |
| removing a key closes its sessions | 246 | 0 |
| alerts with no row in the runbook, and rows with no alert | 2 | 0 |
| at the end a node is ready, and nothing waits | 130 | 0 |
| counters never fall | 15559 | 0 |
| each metric has HELP, and no gauge wraps | 15559 | 0 |
| homing_ready agrees with /ready | 15522 | 0 |
| metrics that are listed and not served, served and not listed, or in an alert or panel and not served | 2 | 0 |
| a backend's buffers stay near the budget | 2873 | 0 |
| a backend's peak is under twice 32 MiB + 256 | 2873 | 0 |
| a node is under 256 MiB | 3605 | 0 |
| the smallest holder's session is not closed | 468 | 0 |
| an update is answered in about 5 s | 616 | 0 |
| a stream that ends is whole | 9642 | 0 |
| no ping is dropped | 18173 | 0 |
| no upload is dropped | 9216 | 4 |
| every listed item is in the bucket | 14539 | 0 |
| a receipt's bytes | 4041 | 0 |
| 20 s after the load, no worker is full | 204 | 0 |
| new sessions are served after the load | 23 | 0 |
| a small message takes under 3 s beside hoarders | 6430 | 0 |
| an update arrives | 625 | 0 |
| no ping hangs for 60 s | 2771 | 0 |
| nothing hangs 45 s | 11506 | 0 |
| with no fault in the fleet, the session stays | 1804 | 0 |
| after any mix of trouble, one sound network brings a ping in 30 s and a photo in 70 | 309 | 0 |
| a queued item is stored and told | 13185 | 0 |
| an item is stored and told, or still queued | 2999 | 0 |
| SQLite serves no backend off loopback | 2 | 0 |
| ledger TLS: right, no TLS, wrong name, by address, wrong root, require, verify-ca, prefer | 2 | 0 |
| a slow upload gets its receipt, through kills and erasure of its pieces | 172 | 0 |
| a replaced bucket key is unused 3 s later | 696 | 0 |
| five sources of a bucket's key, in order, on imitations | 2 | 0 |
| a raised quota empties the queue in 83 s | 8 | 0 |
| no queued item is refused | 2999 | 0 |
| a driver stays within its quota | 8 | 0 |
| an echo takes 2 RTT after a move, or 1 onto a warm standby | 8 | 0 |
| an echo takes 2 RTT after a rebinding | 26 | 0 |
| an idle phone sends every 20 s, or 2 s with a cold standby | 20 | 0 |
| a new path or socket works within 2 s | 60 | 0 |
| an ended session with a stream or an error is returned, 20 times | 2 | 0 |
| returning coverage is found in 10 s | 35 | 0 |
| an ID is on one link and port | 2771 | 38 |
| one lost packet costs a move no timeout | 41 | 1 |
| a second session after about 1 s | 11 | 0 |
| other ports after one wait | 11 | 0 |
| three limits of the transport | 2 | 0 |
| with no fault near, a stock client is welcomed | 505 | 0 |
| a dead Wi-Fi delays an update 3 RTT + 200 ms | 6 | 0 |
| a phone leaves a link of 0.5 Mbit/s | 5 | 0 |
| a phone leaves a silent network | 16 | 0 |
| a phone returns within 15 s | 16 | 0 |
| a cold standby is silent, and costs about 250 kB an hour | 1 | 0 |
| with a cold standby, 2 s + 2 RTT more | 10 | 1 |
| a photo goes at over half the link's rate, through 15% loss | 32 | 2 |
| the median ping beside it takes under RTT + 100 ms | 32 | 0 |
| a photo goes by TCP | 31 | 0 |
| a bridge after 5 s where UDP worked | 11 | 0 |
| a bridge is dialled 250 ms into a dial | 73 | 0 |
| a bridge at once on a remembered network | 72 | 0 |
| no bridge where UDP answers | 405 | 0 |
| a bridge after 25 s, following a false alarm | 31 | 0 |
| UDP is tried every 16 s | 31 | 0 |
| one answer brings a phone back to UDP | 31 | 0 |
| an inspecting proxy carries a session, gets its password, and sees no plaintext | 2 | 0 |
| a fleet with the inspector's certificate is refused, unless that is your root | 2 | 0 |
| a silent proxy is passed by after 2 s | 2 | 0 |
| homing up from c18dcb62: its app goes on, keys stay, and it refuses the store after | 2 | 0 |
| a receipt is the documented digest | 16137 | 0 |
| a driver revoked earlier is never welcomed, by any new backend | 3008 | 0 |
| no connection after revoked | 160 | 0 |
| no request after revoked | 28 | 0 |
| open streams end | 117 | 0 |
| no backend dies or panics | 6 | 0 |
| no node dies or panics | 13 | 3 |
| no node or phone dies | 8 | 0 |
| no program dies | 2 | 0 |
| the scene ended | 26 | 0 |
