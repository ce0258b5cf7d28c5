# The releases' changes in detail

[The changelog](../CHANGELOG.md) has a page for the newest release. These are the full lists, as they were written while the work was done.

## 0.4.0

### Changed

- `homing sidecar` puts another QUIC server behind the balancers, such as Envoy, and the crate `homing-ids` fits quinn and s2n-quic to it. Start one only once every balancer is upgraded.
- An app can set a latest value, such as its position, which replaces an unsent one and passes queued pings. If NATS lists what backends may publish, add `homing.latest.>`.
- A browser's or other stock client's download goes on after a move with a gap in coverage, where it stood still for 14 s.
- A phone connects at a round trip of up to 20 s, or at 2.4 kbit/s. It remembers where UDP has worked, and so dials a bridge on a far path only at its first start.
- On a long path, the gateways and `homing connect` carry a transfer up to ten times as fast, since windows grow while the reader keeps up. A session can hold 8 MiB more.
- `balancer.known_as` lets balancers behind a router that translates their address carry each other's replies.
- A quiet phone sends watches, so an update follows a NAT's rebinding within a second, and a new session follows a crash as soon. Balancers get about twice the datagrams from phones, and cf46680e's count a few as `malformed`. A balancer whose link is full slows them. An app can turn watches on or off, and choose a keep-alive of up to two minutes. In Rust, the bindings' `Settings` has the new field `keep_alive`.
- A balancer that is short of CPU, stalled or under a quota now refuses only what does not fit, and no longer collapses. Uploads take turns there, and our client pauses one that is refused. Its drops for that are `told_to_wait` and `stale`.
- A worker that is past its capacity tells each phone when to return, and has its balancers refuse for it. `homing_refused_total` counts what it refuses, and `homing_shed_percent` is now the share that it has asked them to refuse.
- Photos no longer crawl after a short stall, and a handshake whose first packet was repeated is no longer served twice.
- Scenarios can charge workers for CPU, stall links, and have P11 checked.
- A courier's backend takes a fifth less CPU, and the package's a third less. Part of that comes from `backend.gather`, which is now 6 ms and adds about 2 ms to a handover under load. It is rounded down to a multiple of 2 ms.
- `Session::set_attendant` replaces `Session::load_with_events`, and `Courier::spawn` is a cheaper way to spawn `Courier::serve`.
- One request can reach a topic, which drivers' tokens name. Sign tokens with topics only once every backend is upgraded.
- Each backend can open a door, which takes updates in batches over gRPC, and a dispatcher's library in Rust and Python uses it. Add `[dispatch.door]` only to upgraded backends. `examples/dispatcher.py` now uses that library and takes the fleet's folder, and the former program is `examples/plain_dispatcher.py`.
- Every kind of event is saved in a JetStream stream, unless pings opt out. The stream keeps a driver's pings in order across restarts of the app.
- Pings can be saved in packs, ten times as many in one stream, and in several streams.
- On a busy backend, receipts share their proofs and commits, and take up to 300 ms longer. A bucket gets about 2.4 requests for each, where it got 4.2.
- A crash or a stop during an outage of NATS loses no arrivals or departures, except those of a crash's last second.
- A backend's lease alone decides what it serves. One that is cut off serves a revoked driver's requests to services for at most its term, and no failure holds sessions, pings or updates. A backend that starts in an outage of the ledger waits for it.
- The ledger lists the valid token keys, keeps the newest JWT keys, and gives the time by which tokens and certificates are judged. `homing check` fails if `token.key` lacks a listed key, and `homing photos recover` exits with 1 while the two differ.
- `homing photos import` and `verify` prove each write, as backends do. `homing check` tries a backend's writes, and fails for a full folder or a lost newest photo.
- `homing photos migrate` upgrades the ledger beside running backends. The ledger works when PostgreSQL publishes its tables, and `courier.ledger` takes a client's certificate.
- `homing keys withdraw-jwt-key` has every backend refuse a key, even one whose old disk still holds it. Backends of cf46680e ignore the command, so also take the key out of their sets.
- The package and the image contain the kernel program, and a balancer uses XDP by default where it can. The balancer's unit grants the capabilities for that.
- A courier's folder opens on Android, where its lock always failed.
- An update that is not kept never waits for the ledger, and items that the store has refused take turns.
- The gateways no longer search bodies, so they refuse no log or other text, and a connection to a service is used again after one. They probe a service that has a key, to see that it checks the signature.
- Several services can share a fleet, each at its own address, with `backend.serves`. Set it only on upgraded nodes.
- `homing init --for tcp` and `--for http3` make a fleet that needs no store and no other server, and `homing-cli` builds without the courier. A program can implement `Application`, as the courier and the gateways do.
- Two regions are one fleet, with `node.region`. A longer way to the balancers no longer passes for a queue.
- `homing status` exits with 1, and names the nodes, if they serve different applications, all refuse an address, or are older than cf46680e.
- A phone gives up a silent session only when balancers say that none has reached its backend for 9 s, so a lossy path no longer ends a living one. Nor does a session that has a path end for want of connection IDs.
- A stock client's address may change during its handshake, and datagrams of any size that a phone's path carries reach a backend.
- A planned restart sends HTTP and gRPC clients away, and waits for their answers and for downloads that advance. It cuts long streams one by one, from halfway through `backend.drain`.
- `LinkEvent` has two more cases, `Draining` and `Replaced`, so add them to a `when` or `switch` that has no default. `closeStalledSessions` ends the wait on a hung backend.
- `systemctl start` returns when the node is ready, so give `--no-block` to a script that starts a new fleet's nodes one by one. Install the new units to have a frozen node restarted.
- A backend goes on checking that a service with a key refuses a wrong signature, so that service sees such a request every 2 s, and before most new connections.
- `homing sessions` says why a driver's last sessions dropped. Amazon Cognito's access tokens are accepted, and Python's bindings come as a wheel.
- A drain serves the HTTP/3 requests that were on their way, and waits for an answer that has named its length.
- A bridge whose settings have `[http3]` serves that service on TCP by HTTP/1.1 and HTTP/2, and announces HTTP/3, so a browser needs no flag. Set `bridge.max_web_clients = 0` to keep it to UDP. WebSockets work once the backends are upgraded.
- `http3.bearer` has a driver's token name her in a request, and `http3.items` takes items by `PUT`.
- A client that offers only P-384 is served. One that offers no post-quantum group saves a round trip at a bridge.
- A sending phone reaches a bridge within 2 s of a new firewall, and a far or lossy cell no longer passes for a policer. On a network that the app calls metered, a dial gives UDP 0.9 s. A phone that a full node refuses sends nothing until the time that it is told.
- A reported move never sends the old connection ID on the new network, and a quiet phone whose socket is killed gets a new one without waiting for a keep-alive.
- A bucket no longer gets a key with a tab, which kept some programs from listing `v1/`. After step 6 you may delete the empty object under `v1/label<TAB>/`, once no program older than a895c637 can write there.
- A running node refuses a certificate of a new issuer, unless that issuer follows it in the file.
- `homing sim play` needs no `--start`: the machines begin once all are ready, and one writes the report. That report has a control of bare datagrams, and each machine's time. Every report has `handshake_ms`.

## cf46680e

This release fixed bugs in receipts, restores, revocations, updates, streams and the fleet.

### Changed

- A backend proves each photo's store after the write, so a receipt takes three more round trips. A store has small objects under `v2/marks/`, unless it has its own ledger.
- The 24 digits that end a photo's key now hold the time of its write. A folder with its own ledger gains `v1/commits`, and any folder gains `v2/ballast` when its disk is nearly full.
- A listed standby whose `fsync` is off is refused, and so is a pooler in transaction mode.
- `homing photos import --final` ends a move, and closes the old folder's ledger.
- A move into PostgreSQL deletes the folder's SQLite files. The next `create`, `recover` or `delete` deletes those that an earlier move left.
- If a delivery has lost its receipt and has several photos, `recover` no longer picks the oldest. `verify` names them as `undecided`, and exits with 1 until you choose.
- If two copies of a rebuilt receipt's photo differ in length, and no ledger knows which is whole, `import` and `recover` keep both as `undecided`.
- `check`, `verify`, `delete` and `import` refuse a ledger that is behind its store, until `recover` has run.
- A `photos delete --before` that is repeated after a restore exits with 1 if it cannot date some photos of 0.3.0, and names them. Run `recover` again after such deletions.
- Small `Low` items no longer pass large ones. An item that the store refuses holds up the later items of its delivery. `upload` waits for the queued items ahead of it.
- Once waiting items take a quarter of a worker's memory, each driver that has any gets an equal share of an eighth, and its further ones are deferred.
- An update with `Homing-Key` that is read at once takes a read and a commit of the ledger. `backed-up` takes a round trip to the phone.
- While the ledger is away, a plain update is answered `unknown` if its sequence has had a key, or lies below 32 or more of its driver's that have.
- A kept update waits, at most until it expires, while an earlier run of the app has left a higher one of its key unconfirmed. Retry the higher one after its `unknown`.
- A backend with no `[dispatch]` that starts while the ledger is down admits nobody until it returns.
- A backend that holds its sessions or lacks the keys of JWTs gets no new ones while another can serve them.
- While a backend's clock is over a minute from most of the fleet's, it accepts only tokens that have expired by neither, and calls expired only those that have expired by both.
- Backends that stay out for a withdrawn token key keep each other out. If those that withdrew it are gone, stop them all before you start any.
- While NATS is away, stopping a backend that had sessions takes `backend.drain_limit`, where it took `backend.drain`.
- `ServerBuilder::answer_until_exit`, `Server::drain_began`, `Dispatch::vacate` and `Dispatch::owes_nothing` are new, for a program whose work outlasts its drain.
- Heartbeats say when a backend last read the ledger, whether it holds, and what time it has. `Server::note_ledger_read`, `ledger_unread_for`, `set_holding` and `compare_clocks` carry that, and `Courier::attach` and `Standing` use them for you.
- A reload that removes an application closes its sessions. A replaced `forward.client_ca` needs a SIGHUP, and no longer loads with a renewed certificate.
- An HTTP/1 request with a body is the last on its connection to the service, and the gateway makes another for the app's next request. HTTP/3 clients share no connection to the service.
- A service may have a key (`?key_file=` or `http3.key_file`), and then gets a `homing-signature` that covers the request's headers, and every body but one that is a request's unfinished head. Without one, HTTP/2 bodies are searched for forged requests too, and a find ends their connection.
- Uploads through a gateway by HTTP run at 0.64 to 0.93 of their rate in 0.3.0. HTTP/2 and HTTP/3 lost the most. A photo in a folder takes 14% more CPU.
- A driver may have at most 1,024 connections to services on a backend, and any other client 16,384, or fewer under a low limit on open files. The kernel's buffers for them are bounded, so a service that is far from its backends is slower.
- A session's 99th stream to a service waits, counting closed ones that the service has yet to read. Under a low limit on open files, a driver may have fewer than 256 unfinished photos.
- A backend acknowledges our client's follow-up of a lost packet, so phones that were shed stop searching sooner.
- `Session::leave` closes a client's session behind its finished streams to services, and `Session::left` waits for that call.
- `ServiceSocket.checkDescriptor()` says whether a detached descriptor's end was a failure.
- `homing status`, `sessions`, `trace` and `keys` ask every balancer, and exit with 1 if one that the fleet hears does not answer them.
- `homing keys use-secret` waits until its balancer has run for 12 s, and `keys status` names the nodes that still hold a retired secret.
- A cordoned backend that is ready gets new sessions before an impaired one. A worker on which one address has its whole share stays ready, and comes after the other ready workers.
- With a quorum of 1, P3 counts an owner that the one balancer cannot reach as cut off. A lone balancer that is cut from all its backends for 12 s resets their sessions.
- A node exits with status 2 if one of its lasting tasks panics.

### Fixed

**Receipts and the ledger**

- A backend gives no receipt from a wrong bucket or, but for a few open cases, a cloned disk. One that no other vouches for refuses a store that lacks the newest photo, or a clone of a folder that its machine serves.
- A restored ledger is noticed by backends that lost nothing of their own, once one mark has followed a lost receipt. That holds for a later part and a folder's own ledger too.
- An absent part of a split ledger stops only its own drivers' receipts. Receipts go on despite a silent address of the ledger, a wrong clock, or a piece or photo that the bucket cannot read.
- `pg_restore` panics no backend, and a full database shows as a store that is not ready. An item's outcome ends all of its pieces.
- A repeat gets its receipt while the store is full, and slow uploads save pieces while another part of the ledger is away.
- A photo that is past its quota is sent once, and then only asks for room. That needs this release on the phone and on the backends.
- A backend that restarts on a full folder admits drivers, and `recover` works there.
- A repeat, `import` or `verify` mends a photo that the store cannot read, under its own key.
- Receipts wait for a standby that was named during a checkpoint. `homing up` makes no new store for a fleet that has only lost its state.
- The image and the chart's backends have a `/tmp`, so they can store large or slow photos.
- Moving a folder's ledger into PostgreSQL, or a folder into a bucket, keeps kept updates, events with their numbers, headers and erasures. An interrupted move can be run again.
- A move keeps the right kept updates, and one true event for each item, after a trial of the bucket, a mend from a backup or a cleared import, and into a ledger of several parts.
- After a split, events keep their bodies and each driver's order, and a copy that lagged is noticed as a restore. `examples/photo_events.py` follows new parts.
- `homing photos delete` erases every copy of an item, drops no other item's event, and works on a full folder. No `import`, `verify` or `recover` brings back what the ledger knows to be erased.
- `delete` erases small items' bodies from a folder's own ledger and its log, and fails if the store was replaced while it ran.
- `delete` also erases a photo that is mended while it runs, and `recover` leaves the ledger closed if the store was replaced meanwhile.
- `homing photos recover` tells copies apart by content, dates a restored ledger rightly, says what a lost one held, and refuses an empty mount point.
- After a restore from a copy, a repeated deletion erases the same photos as before, if this release wrote them.
- A photo that was sent again after a deletion survives a restore, even if the ledger's backup has it as erased, the store's backup kept the first write, or the store's clock is slow. `recover` and `import` keep it under the key that its event gave.
- `import` corrects a receipt that was rebuilt from half a photo, if its source's ledger has the digest. `import` takes the items that a damaged ledger lacks, and `recover` keeps a sound part's small items.
- A follower of `homing.photos` skips no event if a later backup is restored after an earlier one. One that has caught up no longer gets `trimmed` after `recover` and a deletion by age.
- A refused `homing photos create` leaves receipts running, and `create` no longer takes back a ledger that has been replaced, or hides that one was restored.
- `homing photos` prints its warnings, such as what an `import` leaves behind. The errors for a corrupt ledger, a part from before its split and a self-signed ledger name their remedies.
- A truncated photo from before the ledger is reported as damaged, and a backup mends it. Backends make the links that a dead one left out, and try a failed link again.

**Access**

- But for a few open cases, a body that a service leaves unread no longer reaches another client, or passes for a request.
- Sessions close when their issuer expires, when their JWT key or issuer is withdrawn, when a reload shuts them out, and when a corrected clock shows that their token has expired.
- A revocation closes every session whose certificate names the driver, on backends that serve only gateways too.
- A reload reads `courier.jwt.jwks` again, and reaches connected clients of the gateways. An empty key set withdraws every key, and a JWT with a malformed `nbf` is refused.
- A reload whose key file is missing is refused, and a crash while a key set is saved no longer loses the old keys.
- A good token is no longer refused for one backend's fast clock, a key that was just published or that reuses a `kid`, the way a key's numbers are written, or its own length. One slow clock admits no expired token. `homing connect` works with any `courier.jwt.claim`.
- A JWT that no key fits is judged on its first visit, by a fetch that begins after it came. If that fails, its phone is asked for a fresh token and told to come again. A key whose `use` or `alg` is empty is no longer skipped.
- After a lift, the phones' `open_stream` no longer reports the old refusal. `Client::pass_over_ended_sessions` does the same for Rust programs.
- A backend that starts with a token key which the others have withdrawn admits no driver, but for a few open cases.
- A backend or a small zone that is cut from the ledger and NATS holds its traffic. A backend that never had a lease is named in `lapsed` and announced on `homing.gone`.
- But for one open case, `revoked` waits until a lapsed backend that has just fallen silent would hold its sessions even if the ledger then failed. The answer is `unknown` for about 9 s meanwhile.
- Revocations and lifts that come in an outage of the ledger, or of one part, are committed later in their order.
- `homing connect` no longer goes round a VPN that comes up under it, even one that takes one family of addresses and bars the other. `rebind()` no longer sends the old connection ID on the new network, and nor does a socket that the system has killed.

**Updates**

- A replaced update is answered `superseded` even after its replacement was read or has expired, and whichever phone the driver has. But for a few open cases, so is a retry that drops or changes `Homing-Key`, or comes after its own expiry.
- A retry that adds, drops or changes `Homing-Keep` or `Homing-Key` is shown once. A list's answer gives its `sequence`, so a list without one can be retried. A list may repeat `Homing-Drivers`.
- A plain update that was answered `superseded` gets that answer again if it is sent with `Homing-Keep` during the same session.
- A replaced route is not shown after a replacement that the app showed and did not live to confirm.
- Kept updates keep their order through many sessions and through a backend's loss of the ledger, and an absent part of the ledger holds up only its own drivers'. An app of 0.2 that is killed with one gets it again.
- A phone says `superseded` only for what its app has confirmed. Its memory of updates has checksums, and an update waits while the disk cannot record it, which `why_updates_wait` reports.
- A dead phone with unread updates no longer blocks the driver's other phone. An update waits 5 s for all of a driver's phones together.
- Updates are answered `kept` while a backend lacks NATS, NATS is split or the ledger is slow, and a retry can lengthen how long its update is kept. `homing.presence` describes the session that was heard last, and calls an app dead only on the word of the whole roll.

**Events and NATS**

- One driver's stuck events hold up no other's, and raise `HomingEventsWait`. Nor do photos' events that NATS denies, however many drivers it denies, or those of drivers whose subjects are full under a stream's `discard_new_per_subject`. `homing.photos` never says that a program has caught up while a receipt's event is missing.
- A stream keeps pings in order across an app's restart, but for a few open cases. That holds if the earlier ones waited out a backend's short pause, if the app's first token was refused, and if its new backend began without NATS.
- A stopping backend waits until `backend.drain_limit` for NATS to take its arrivals and departures. It answers `homing drain` until it exits, counts its times from the drain's start, and no longer turns `offline` into `unknown` meanwhile.
- A photo's event has its `lease`, which is 0 for a receipt that was recovered, or given before the whole fleet was upgraded.
- Late heartbeats no longer draw padding or move shards, which could break NATS's routes. An arrival that a gap in NATS may have lost is announced again, even after the cut of a server that has no backend, if the cluster advertises it.
- Backends read their login at each dial, and reach servers with `handshake_first`.

**The phone's queue**

- Items keep their order through a saved piece, lost pieces, an outage of the ledger, and a queue that is larger than memory. A marker made as the manual says comes last, even if its delivery's photo is refused for a while.
- One reader of outcomes can no longer delete another's refusal. `confirm_receipt` and `confirm_refusal`, or `confirmOutcome` in Kotlin and Swift, confirm by name.
- Another driver's JWT no longer passes for the folder's owner's, but for a few open cases. A damaged `v1/driver` gives no photo away. A vanished photo's refusal is saved. An upload to a service no longer starves a photo.
- A backend tells the phone when a renewed JWT is another driver's, so that driver's photos are refused. It also says which claim names the driver, so a folder that has had a session refuses a colleague's photos even with no coverage.
- A colleague's JWT fails `enqueue` even if it has no usable `sub`, and `homing connect` works with such a JWT.
- A closed courier sends no more of its items, and never holds up the next one. In Kotlin and Swift, releasing a `Courier` closes it even if one of its sockets is held.

**Sessions and streams**

- A dead session closes even if its second session ends, and a living one is no longer closed after a suspension or a gap in coverage, and seldom on a path that loses many packets.
- A phone that hears any balancer gives up a silent owner, even if most balancers have hung and no backend admits its second session.
- A session takes a bridge in time although it has had a second session, and a phone that a full fleet turned away learns of a dead backend in time.
- An open connection takes a bridge on a narrow or policed network even if its phone has dialled a second session since, whichever of them has the transfer.
- When UDP is newly blocked on a path with a round trip of 450 ms or more, a phone reaches a bridge at its first attempt. One lost SYN no longer takes a session to another region's bridge.
- A worker that is busy but not full no longer delays an update to a phone whose chosen network has died beside a sound standby.
- With `--no-standby`, `homing connect` returns from the second link when IPv4 and IPv6 use different ones.
- A phone's `ByteStream.write` that is cancelled sends all of its bytes or none, where it could leave a hole in the stream.
- A quiet phone notices at once that Linux has killed its socket, where updates waited for its next keep-alive.
- A link that flaps during a gap in coverage no longer costs a session its last ID.
- A session keeps to its own region through a move, a bridge and a standby's stall, but for a few open cases. A portal's DNS answer, a slow DNS64, a hung or cut-off bridge, or a front whose bridges are dead no longer hides an address that works.
- A phone reaches a bridge beside draining ones, behind a front that speaks TLS 1.2, and past a slow or unreachable proxy. A quiet phone on TCP tries UDP every 16 s.
- One late answer no longer takes a phone back to a Wi-Fi.
- A server's close reaches a phone that has moved or lost coverage.
- Closing a courier delivers its finished streams to services, and a client keeps a session whose acknowledged streams nobody could accept.
- The gateways and `homing connect` pass on the bytes that came before a reset, such as a service's early answer. A whole HTTP request reaches a busy service even if its sender has gone, or its session's token expires meanwhile.
- An upload that an app has closed waits 180 s for a paused service, even if it is still arriving and its session has 48 streams.
- After a reload has moved or removed a named service, its HTTP/2 clients get a GOAWAY.
- Binary gRPC metadata and HTTP/3 targets such as `/q?a>1` pass the gateways, a vanished service is noticed, and `homing connect` waits for a free stream for as long as it has a session.
- `backend.drain_limit` covers uploads through the gateways and to named services, of 13 kbit/s or more. A drain also waits that long for a service to read an upload that arrived whole, so a hung service can make it last until that limit.
- `RecvStream::cut_off` reports a reset that a read has taken. `SendStream::stopped` succeeds when the peer reads the stream and closes at once.

**The fleet**

- A session that opens just after a long cut is no longer reset, nor is one whose backend answers seconds late. A draining worker replaces its IDs after such a cut.
- A drained worker's closed port no longer gets its living siblings declared dead. A cut between a balancer and one worker of a backend is relayed.
- A lone balancer reports the loss of its last backend, and a balancer's restart no longer delays a stock client's close.
- A cut link no longer stops key rotation, or sends new sessions to a cordoned backend. `homing sessions` and `homing keys use-secret` no longer miss a backend that is reached by a relay, or a zone that is cut off.
- `homing status` does not call a drained balancer missing because another missed its goodbye.
- `homing sessions` and `homing trace` exit with 1 if a balancer of the settings is silent and unknown to the fleet, as in an upgrade from c18dcb62.

**Budgets**

- One driver or client can no longer freeze a worker with useless tokens, or use up a backend's memory, descriptors or sockets' buffers. Many drivers' unfinished photos leave it a reserve of open files.
- A hung service, or a name that does not resolve, holds up no item and no other service. Large kept updates on a slow link to the ledger no longer stop receipts and leases.
- A full bridge no longer spins, and junk grows a balancer by half as much.
- An overloaded balancer sheds junk before phones' packets, however many addresses send it.
- A full worker under a CPU quota no longer holds acknowledgements back for credit.

**Checks and reloads**

- A renewed certificate loads alone, and is tried until it loads. A running node refuses a certificate that newly lacks its intermediate, and a secret file of an earlier stage. No lookup holds up a signal.
- `homing check` tests addresses, kinds of path, XDP's interface, a gateway's ledger and the keys of JWTs. It judges NATS and its streams by the same code as backends, in the streams' own domain.

## 0.3.0 (a895c637)

Phones leave a fading network, go on by TCP where UDP is blocked, and resume slow uploads. Receipts and revocations are committed in a ledger,
settings name the streams that keep events, and a stated quorum judges silent backends. Some bugs are still open.

### Added

- A phone leaves a poor network, and both ends copy late messages to its standby. Photos on a Wi-Fi slower than 2 Mbit/s may now use cellular data, unless you name no standby.
- Where UDP is blocked, cut or policed, our clients go on by TCP through a bridge, and through HTTP proxies. `homing up` runs one, so `fleet.json` has one more node, unless you pass `--no-bridge`.
- A slow upload resumes on any backend after a crash, a drain or a restart of the app.
- The phone's queue takes items with a name, headers and a priority. Apps can watch their progress, and cancel them.
- Dispatch can keep an update for a driver who is away, push to a list, ask how a driver is doing, and hear when one falls quiet or a backend is gone.
- A driver's app can reach your own HTTP, WebSocket, gRPC and TCP services on its courier session.
- A Gradle module and a Swift package hold the network monitor and a sample app. Neither has run on a device.
- `backend.weight` gives unequal machines, a canary and a cordon, and balancers prefer the backends of their `node.zone`.
- `homing sessions DRIVER` shows a driver's sessions, and `homing trace DRIVER` writes their qlogs with no restart. Backends log each slow upload and late update as it happens.
- Phones report their waits and why they reconnected. There are more metrics and alerts, and a Grafana dashboard.
- `homing sim against` puts load on a fleet that is already running.
- `homing sim play --workers N` gives each backend several workers.
- Backends accept your own JWTs.
- There are a Debian package, a container image and a Helm chart, completions and man pages. `--version`, `homing status` and `homing_node_info` name the commit.
- Scenarios have fades, stalls, traces, radios that sleep, firewalls, bridges and goals. Reports add each group's delays, each network's bytes and radio time, and the new promise P12.
- `homing photos delete` erases by driver, delivery or age. `verify` names receipts whose photos are missing or damaged, and clears orphans. `recover` starts again after a restore. `list` uses an index, and gives `key` and `sha256`.
- Buckets work with instance and container roles, web identity, session tokens and Object Lock, and over `http://` with no CA bundle.
- A photo's event has `key`, `sha256`, `part`, `epoch` and `seq`, and a program that was away fetches those that it missed.
- `homing init --balancers N` writes the quorum, and `homing check` tests each named stream.

### Changed

- **`offline`** means that nothing was sent, and that `arrived` will follow if the driver is connected. A backend that is cut off and has lost its lease may still serve that driver.
- **`revoked`** means that the revocation is committed, that no receipt is given anywhere, and that every backend of the roll has closed those sessions. It names in `lapsed` any backend that lapsed in the last hour and has not confirmed, since a crash and a cut look alike.
- **`read`** needs the app's confirm, or its next call. No timer gives it. `superseded` is one phone's word, and an update without a sequence has no order.
- **A ping stays on its phone** until its stream has saved it or, with no stream, NATS has taken it. A full phone refuses a new ping, where it dropped its oldest.
- **P2, P3 and P4 state the quorum** in place of a majority of nodes, and the promises have a fault model. With no quorum, a stock client of a silent backend ends by its idle timeout.
- **P8 leaves out a link's own stalls,** and after a rebinding on the standby it counts the slower path's round trip.
- **A metered standby is cold on battery,** so cellular sleeps while Wi-Fi works, and `StandbyReady` comes only once it is needed. Each such phone sends the fleet a keep-alive every 1.85 s, where it sent one every 20 s.
  `Networks.setCharging(true)` or `Client::set_standby_warm(true)` keeps it warm, and its radio awake.
- **Load evens out by itself.** A backend that stays over its share asks idle couriers and tunnels to reconnect, so dispatch sees those drivers arrive again.
- Revoking a driver also closes and refuses the gateway sessions whose certificate names that driver. A backend that serves only a gateway knows of no revocation, so give it `[courier]`.
- An overloaded fleet delays uploads, downloads and backlogs of pings, and drops none. It tells new phones when to return.
- Keep the nodes' clocks within half a millisecond, or round trips can be 2 ms longer. `backend.gather` is 4 ms, and is rounded down to 1 ms times a power of two.
- A balancer that falls behind lets each worker's datagrams gather for up to about 15 ms, in a large fleet.
- A backend that starts without a new secret that the balancers hold stays `starting`. Give it the secret file.
- A courier backend with no `backend.threads` gives its sessions to as few workers as can serve them. Set that key to use all.
- A library's server with no fleet answers sooner, and takes up to twice the CPU, until it is 60% busy.
- The ticket `HomingPhonesWait` replaces the page `HomingHandoversSlow`.
- `homing connect` keeps the system's next default route as a standby. Pass `--no-standby` if that link is costly. It notes networks that block UDP in `~/.cache/homing`.
- A node loads a renewed certificate with no signal, so put its files in place only when they are to be used.
- A simulated fleet has two bridges, unless `fleet.bridges = 0`. `update_delay_ms` counts updates that were still awaited at the end.
- A balancer is `ready`, `degraded` or `unfit`, and `/ready` succeeds for the first two. The states `isolated` and `lacks-secret`, `homing forget-absent` and the alert `HomingRetiredSecret` are gone.
- `homing_dispatch_dropped_total` has lost the kinds `event`, `ping`, `stream` and `denied`, since no event is dropped. In the store's log, the cause `unproven` is now `wrong`.
- `homing photos list` dates a photo by its first receipt.
- The HTTP/3 gateway refuses a request that has `connection` or another such header, and adds `via`. It refuses a body in which a line begins `homing-driver:` or `client-cert: :`, so compress or encode such text.
- `homing sim` refuses a run on real processes that needs more addresses than loopback has.

### Fixed

- No restore, copy or lost state directory can give a delivery a second photo. A receipt takes one request to the bucket, and a repeated upload mends a damaged photo.
- A named stream gets every event, and each driver's in order, through elections, cuts and restarts.
- Behind the HTTP/3 gateway, a service that left a request's body unread could be given a forged `client-cert` in it, and one client could get another's response.
- A living session was ended, or a dead one got no close, after some cuts and replacements. A `backend_network` that was too narrow dropped packets.
- Our client waits longer before it closes a doubted session on a very lossy path, and balancers that are cut off no longer reset sessions because another had said goodbye just before.
- A silent session that had spent its IDs could stay open beside its successor for as long as the phone kept moving.
- A fleet of 2,000 backends and 80 balancers keeps its control traffic bounded when a zone is lost or a machine is slow.
- Machines that are lost or replaced need no command. A backend that hangs swallows dispatch's requests for only about 6 s, and our client leaves a silent one sooner.
- An upload or download stalled for up to 1.8 s after a move. A transfer crawled after the round trip rose, or when packets were reordered. An upload filled the queue of a narrow link, and ignored a policer.
- A cold start takes two round trips to its first update, where it took three.
- A packet is relayed through as many balancers as a cut needs, up to nine. A balancer whose firewall refuses its replies is `unfit`, if `balancer.routes_to` is set.
- Coverage that returns unannounced is searched within 10 s, where it took 36. A link that stalls costs far fewer extra bytes.
- One phone's photos get their receipts in order, and a backend's pause of under 2 s restarts none of over 16 KiB.
- A malformed token or a missing client certificate is an error at once.
- Phones connect under a VPN, pass over networks that have gone, and use a new one at once. A first dial makes no needless second handshake.
- `homing connect` follows routing rules, and uses a renewed certificate without a restart.
- A burst of moves in a silence could end a session for lack of IDs. A soft move to a slow network held messages behind padding, and a move was late if a NAT rebound meanwhile.
- A photo on a slow link could go up whole on two sessions after its backend paused.
- The HTTP/3 gateway serves a quarter more small requests than release 0.2.0's.
- The gateways answer `expect: 100-continue`, give an empty POST a length, and try every address of a service.
- A balancer under a container's CPU quota keeps working past its capacity, though not yet near its peak or for every session.
- A node's packet filter is lifted after an overload, even while uploads are steady.
- A simulator that is short of CPU offers its load late, and its phones no longer repeat themselves for that. A scenario's `bottleneck` may have a `quota`.
