# Rewriting the manual

## The problem

A review of the design could not follow the manual. Its pages had grown a sentence for each fix, in words that only their authors knew, such as "it must find the newest photo that no mark has followed".
It had no contents page, and its glossary had 25 entries and lacked doubt, quorum, ledger, lease, epoch and mark. Someone who wanted only a TCP gateway met the ledger, tokens or photos on most of the core's pages.

## What was done

- Every page but the results, the promises, the known issues and the upgrade steps was written again. Each opens with what it is for, and gives an example or a reason before a rule where there is one.
- The courier's parts left the core's pages, for `named-services.md`, `tokens.md`, `courier-operations.md` and `courier-protocol.md`. The core's pages now say "upload" and "message", and mention the courier only to link to it.
- What differs beside cf46680e was spread over seven pages. It is now in `mixed-releases.md`, which the next release can replace whole.
- Private types whose names collided were renamed. `Standing` and `Tally` now name one type each in `crates/`. A worker's memory accounts are `Usage`, and no longer a `Ledger`.
- `.ci/links.py` checks about a thousand links.

## Options

| Choice | Taken | Why |
|---|---|---|
| A folder for each section of the manual | No | Code, tests, alerts and the journal name the pages. A contents page gives the order, and breaks none of them. |
| A closing section for the courier on each core page | No | It keeps anchors, but the courier's operator would have to read the ends of five pages, and the core's would still scroll past it. |
| `lychee` for the links | No, and not tried | Pages that code names in comments are not links, so they needed a script anyway. One of 70 lines does both, and CI installs nothing for it. |
| Checking the journal's own links in CI | No | The journal describes the project as it was, so a later rename would force edits to history. Its links into `docs/` were checked once, and all resolve. |

## How facts were kept

A script listed every number and every name in code type that the old pages had and the new ones lacked. It found one real loss, `Program::courier`. The rest were measured figures, which belong in the results, and the walk-throughs, which moved into the guides.
A second looked for each name in code type in the sources. The defaults of the core's settings, and most limits of the bridge, the gateways, the courier and dispatch, were read against the code's constants.

Two numbers were wrong. A cold standby stays warm for 25 s after trouble, and not 30. NATS's `max_payload` must be 1 MiB, and not 97 KiB.

## What did not work out

**The manual did not get shorter.** These pages had 253 kB, and now have about 300. The guess was that cutting mechanism would pay for the plainer sentences. But nearly every dense sentence held a limit, a guarantee or a step of a procedure, and such a sentence becomes two or three plain ones. The contents and the glossary account for 12 kB of the growth.
What got shorter is the reading for one task: the gateways' page went from 20 kB to 17, with nothing of the courier in it. To be much shorter, the manual would need a product with fewer special cases, above all in the photo store's restore and in the order of pings.

Some words still have two meanings, because metrics, commands or formats fix them. `full` is a node's state and a level of load. A *part* is a shard of the ledger or of the packs, and an *epoch* belongs to keys or to events. The glossary tells each pair apart.
In the code, the simulator still has a `Watch` and a `Roll` of its own, and neither type that is named `Mark` is the store's mark.

## The comparison, by a second reader

A model that wrote none of the new text compared it with 272dbb5d's.

**Method.** It read each old page whole, and then its successors, and looked for every guarantee, reason, limit, format and step of the old. That covered the README, the changelog and all of `docs/` but the results. Where the two differed, and for some claims that were new, it read the code or a fault case.
It ran the new sample of settings through `homing check`, with loopback addresses. It then went through the pages as a newcomer would, and a script listed the sentences that share most of their words.
It ran no fleet, and did not check against the code what both texts agree on, but for the one case below.

**No upgrade step, format, setting or metric was lost.** The damage was of one kind: a plainer sentence had dropped its condition. The first reader's script could not see that, since it looked only for numbers and names.

| Page | The rewritten text said | What holds, and now stands there |
|---|---|---|
| Gateways | A service that stops checking signatures gets requests for at most 50 ms. | That is true only of a new process. Among several servers behind one address, it can go unnoticed for longer. |
| Gateways | The bytes before a failure are delivered, unless there is no room. | Nor are they if their sender has been revoked. |
| Gateways | A backend with no courier refuses to start without `forward.revocable = false`. | Only one that asks for certificates does. |
| Fleet | After 12 s of a cut, the side with the quorum resets phones. | It must also be *in touch*. That term had been removed, and the limit needs it. |
| Fleet, glossary | Only a quorum declares a backend dead. | Only a reset on silence needs one. Proof and long doubts do not. |
| Fleet | Phones notice nothing of a relay. | Nobody had promised that. P4 holds from half a second after the cut. |
| Courier | The phone shows each update at most once. | That excludes kept updates, an app with no folder, and what is past the phone's memory. |
| Courier | Dispatch learns whether the app has read an update. | It may be told `unknown`. |
| Operating the courier | A backend that loses a server sends its phones away. | At least half of the others must still have it. |
| Operating the courier, ledger, upgrading | Named services stop after the lease's term. | So do gateways with certificates. |
| Photo store | `verify` clears orphans. | It deletes only those that it knows to be needless. |
| Transport | The phone never closes for silence. | It does at its idle timeout. |
| Watches, changelog | A quiet phone watches, and gets its updates within a second. | By default it watches only where that is cheap. |
| Watches | A longer keep-alive adds "the same amount" to the idle timeout. | It adds its excess over 20 s. |
| Overload | Malformed datagrams are dropped first. | Only those whose first bytes and length show it are. |

Three facts had gone, and are back: the new default of `backend.gather` and a gateway's larger windows, for those who upgrade, and the use of a watch beside a cold standby. The probe's costs, which left the known issues, are now on the gateways' page. The figures of `quiet-phones.toml` left the page on watches, and [the journal](watches.md) has that scenario's runs.

**One sentence was false in both texts.** It said that a backend with no courier closes the sessions that showed a certificate, when a reload stops asking for one. The code goes on following revocations for them, and `wider-reload-closes-good-sessions-without-a-courier` checks that they stay. So agreement between the two texts proves little.

For the newcomer, "release 0.3" now names its commit, since two releases call themselves 0.3.0. The README and the operator's pages now agree on when NATS is needed. The rule for overdue data says which of its two times counts, and the table of what a drain cuts stands once.

### The promises

The rewritten `promises.md` has every sentence of 272dbb5d's, with its conditions. Its new table of short forms was stronger than P8 and P10, and a new line said that revocations wait for the ledger, where only their commit does. Those went to the page's writer.

P1 to P3, P5 to P8 and P10 to P12 say what they said at cf46680e. These things have narrowed since then:

| What narrowed | Why |
|---|---|
| P4: a balancer absorbs watches, and refuses packets for a full worker. | Both are the design of [watches](watches.md) and of the governor. |
| P9: a session stays silent if the port that got its last ID dies, and IDs can run out. | An ID may not serve a second path. |
| A copy of the store is refused only once it lacks a mark or a photo. | A whole copy gives the same answers. |
| With the ledger away, a starting backend admits nobody, and services stop after the term. | A cut looks like an outage. |
| A crash can lose its last second's arrivals and departures. | Otherwise NATS could stop sessions. |
| A retry must repeat its headers. | [An update is named by them](updates-named-by-their-headers.md). |
| A phone gives up an owner that only unreachable balancers hear. A cut link looks sound for half a second, and a close waits for its evidence. | The nodes see the same in a sound run. |
| Lost replies, a changed folder, an unread body, an overloaded NATS, a full worker, an unbound path and an unheard withdrawal are outside the model or among its limits. | Each is one of the proven limits. |
| A kept update that a phone answers with "unknown" can follow its replacement. | The alternative [loses the update](updates-named-by-their-headers.md#a-doubted-route). |

The last is the only one that the release's design did not foresee. It narrows `kept` only for clients other than Homing's, and [a second reader checked it](reading-the-store-cases.md).

## The check against the code, by a third reader

**Method.** A model that wrote none of the manual read the README, the changelog and the pages of `docs/`. It did not check `upgrading-older.md`, which describes other releases' code, or the guides' commands, which CI runs. It listed every numeric constant of the crates but the simulator, and compared the pages' numbers with that list.
It read the code that parses the settings, reloads them, answers `/ready`, governs a worker, sends watches, serves doors and web clients, reads dispatch's requests, and reads the courier's messages and scenario files, and the formats of IDs, watches and the tunnel. For other modules it read only the comments.
A script looked for each name in code type in the sources, and for each command and flag in `--help`. Others compared the alerts and the drop reasons with the code. It built nothing and ran no fleet.

**No default of a setting, and no name of a flag, metric, alert or call, was wrong.** The faults were again conditions that a sentence lacked.

| Page | It said | What the code does |
|---|---|---|
| README | A quiet phone is slow to learn of a crash on TCP or behind a full link. | By default it is also slow when it is idle on cellular, which is the commonest case. |
| Courier's protocol | A hello has 512 bytes at most. | It may have 8,192 more where JWTs are accepted. The form `jwt.DRIVER.JWT` was not given at all. |
| Gateways | Hop-by-hop headers are removed from a request. | Such a request is malformed. They are removed from responses. |
| Dispatch, events | Only backends may use `homing.fleet.>`. | `homing check` and `homing streams create` get their answers there, so that advice would have broken both. |
| Web | A request that is under way is sent again or gets 502. | An answer that has begun is cut, and there are three tries in all. |
| Overload | A worker that is behind refuses messages from 30 ms. | It refuses none while over a fifth of what arrives is uploads. |
| Paths | `homing connect` keeps a metered standby cold. | It knows no tariffs, and keeps any standby cold on battery. For the same reason it watches for only 10 s by default. |
| Paths | A phone returns after eight prompt answers. | After a first failure, one can be enough. |
| Operating the courier | A busy backend packs its sessions onto few workers. | It does so from about 1,000 sessions, and never beside a gateway or a named service. |
| Metrics | `/ready` gives the node's state. | An application that is not ready fails it too, with the word `starting`. |
| Configuration | A bridge stands for the first of `backend.serves`. | That list is sorted, so it is the lowest. `http3.bearer` and `http3.items` also start the courier. |
| Ledger | TLS is off on loopback. | Not if the URL names a certificate. |

Smaller omissions were mended too: three states that only `homing status` shows, a revocation's `invalid`, a lift's `revoked`, that `balancer.known_as` rules out XDP, a JWT's `iss` and `nbf`, where `events` begins, the stream's duplicate window, and the sidecar's watchdog.

**One gap was in the code.** The subjects on which a stream would answer in the fleet's place lacked `topic.>` and `doors` when they were read, in `events/jetstream.rs`. The other subjects catch a stream on `homing.>`, `homing.*` or `homing.*.*`, so only one that names those two would pass `homing check`.

**Nothing was lost from the results.** Every line of 272dbb5d's page is in today's, or in [the earlier figures](figures-before-0.4.md).

**One clause of 272dbb5d's known issues has no successor.** It said that a worker with too many small packets can let its queue grow to seconds before it sheds any. The governor now drops a queue of 200 ms unread, so that may be mended, but no run was made to show it. Every other issue is still listed, fixed, stated on its feature's page, or among [the sightings](bugs/sightings.md).

**Not checked.** Claims of the form "never" that rest on several modules together, as in the photo store's restore, the ledger's failover, and the orders of pings and kept updates, were compared only with the modules' comments. So were the timings that follow from several constants. The claims about other programs, such as NATS, PostgreSQL, Envoy, browsers and the phones' systems, were not checked.
