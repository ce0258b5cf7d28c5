# Bugs

Each file says who found a bug, how it showed, what caused it, how it was fixed and which test shows it.
The [known issues](../../docs/known-issues.md) describe for users what is still open, and [the sightings](sightings.md) list what was never traced.

## Open

- [A bridge drops a whole request whose HTTP/2 client has gone](bridge-drops-a-whole-http2-request.md)
- [A dial through a bridge fails if its handshake is lost behind the bridge](bridged-dial-fails-on-one-loss.md)
- [A client still dials an address that DNS has dropped](dropped-address-is-dialled.md)
- [Evening out overloads a fleet that has only just caught up](evening-out-overloads-a-full-fleet.md)
- [A held-up try of a kept update with no key is shown after a later one](late-try-of-a-kept-update-is-shown.md)
- [A short jump of the only clock erases a photo early](short-jump-of-a-clock-erases-a-photo-early.md)
- [With a silent resolver, a drain of under 2 s fails connections](silent-resolver-fails-a-short-drain.md)
- [A late checkpointer ends the wait for the standby, unseen](late-checkpointer-ends-the-wait-unseen.md)
- [A bridge answers 400 to a target that the HTTP/3 gateway passes on](bridge-refuses-a-query-that-the-gateway-takes.md)
- [Closed descriptors to one hung service block every service](closed-descriptors-block-every-service.md)
- [`homing connect` keeps the streams of clients that have closed and gone](connect-keeps-the-streams-of-clients-that-have-gone.md)
- [After the ledger's clock is set back, readers ignore an app's latest values](corrected-clock-freezes-a-latest-value.md)
- [One cut link sends new sessions out of a region that has a ready backend](cut-link-sends-sessions-out-of-their-region.md)
- [In a cut-off region, a short stall makes Homing's client fetch a reset from the other region](cut-off-regions-phone-fetches-its-own-reset.md)
- [A stock client gets no reset if its backend dies as the handshake ends](death-in-a-handshake-strands-a-stock-client.md)
- [A bridge with no phone stops before its load balancer notices](empty-bridge-stops-before-its-load-balancer-notices.md)
- [An HTTP/3 request with a body gets its 504 after twice the timeout](http3-post-waits-twice-the-timeout.md)
- [An HTTP/3 request with no length never reaches a service that speaks first](http3-request-never-reaches-a-service-that-speaks-first.md)
- [An idle stream is reset after 180 s if its app has shut its input](idle-stream-that-only-writes-is-reset.md)
- [A session that only listens gets no other balancer for its replies](listening-session-gets-no-other-balancer.md)
- [IDs of a backend's other incarnations keep the balancers from proving its death](replayed-ids-withhold-a-dead-backends-resets.md)
- [Without a quorum, a watch misses its backend's crash and restart](watch-misses-a-restart-without-a-quorum.md)
- [A download after a backend's pause stays behind a policer](download-after-a-pause-stays-behind-a-policer.md)
- [What a cut between a backend and dispatch still costs](backend-is-parted-from-dispatch.md)
- [One end of a stream has gone, and the other learns of it late](ends-of-a-stream-are-noticed-late.md)
- [A full fleet slows moves, though they are promised to wait last](full-fleet-slows-moves.md)
- [A link whose queue has filled stays full for up to 14 s after the cause](full-link-stays-full.md)
- [A hard move on a slow path is late](hard-move-is-late-on-a-slow-path.md)
- [With no key, lines of JSON or a stack trace are refused if they name a `GET`](json-lines-that-name-a-get-are-refused.md)
- [At the target scale, some handovers and closes are late](late-handovers-at-scale.md)
- [A photo repeats what a paused balancer has held](photo-repeats-what-a-paused-balancer-held.md)
- [A retried update shows twice if an app with no folder has restarted](restarted-app-shows-an-update-again.md)
- [A return to a busy worker stops a standby's copies for 20 s](return-to-a-busy-worker-stops-a-standbys-copies.md)
- [When a carrier's phones all return at once, their moves wait for seconds](returning-carrier-waits.md)
- [A planned stop with a short grace leaves phones without a session, and restarts photos](short-drain-leaves-gaps.md)
- [An older session's download keeps a newer one's behind a policer](slowed-sessions-download-hides-a-policer.md)
- [On a very small disk, `delete` can fail for want of room](small-disks-ballast-is-less-than-the-log.md)
- [With a session in each region, a move can be 10 s late](two-regions-sessions-delay-a-move.md)
- [A replacement that was once undone lets two stale backends in](undone-replacement-lets-two-stale-backends-in.md)
- [An update is risked in a probe of the path's size](update-is-risked-in-a-size-probe.md)
- [When a zone is lost, moves miss their goal of 300 ms](width-tests-slow-a-zones-loss.md)

## Partly fixed

- [A backup that overlaps a deletion restores one driver's erased photos as another's](backup-during-a-deletion-swaps-drivers-photos.md)
- [A deletion during a split stays undone in the copy](delete-during-a-split-stays-in-the-copy.md)
- [An old backup brings a forgotten photo back from its spare copy](old-backup-revives-a-forgotten-photo-from-its-spare.md)
- [Phones with cold standbys fill a link that has stalled](phones-fill-a-stalled-link.md)
- [A rush of photos fills a balancer with small packets](rush-of-photos-fills-a-balancer-with-searches.md)
- [A balancer's stall leaves a phone unwatched for ten minutes](stall-passes-for-a-cut-flow.md)
- [An absent new part stops the first part's events from before a split](absent-new-part-stops-the-first-parts-events.md)
- [No arrival follows `offline` once a route between NATS servers has broken](arrival-is-lost-with-a-route.md)
- [Behind a load balancer that rewrites addresses, a backend refuses at four fifths of its limit, stays `ready`, and keeps getting new sessions](backend-behind-a-proxy-refuses-while-ready.md)
- [One driver's body gives another's signed request a body](body-gives-a-signed-request-a-body.md)
- [One driver's body becomes a request under another driver's name and session](body-takes-the-next-drivers-identity.md)
- [Some checks failed now and then on a busy machine](checks-fail-on-a-busy-machine.md)
- [Some checks excuse known bugs, or would miss a fault](checks-with-holes.md)
- [A backend's wrong clock puts a restarted app's pings out of order](clock-that-is-set-back-hides-a-pings-wait.md)
- [A colleague's JWT passes as a renewal, and his photos are stored as the owner's](colleagues-jwt-passes-as-a-renewal.md)
- [With no coverage, a folder that has had a session still takes a colleague's JWT](colleagues-jwt-passes-with-no-coverage.md)
- [A cut hid a standby without fsync](cut-hides-a-standby-without-fsync.md)
- [When a leaf node with most of the backends loses its hub, the backends that still work send their phones to those that are cut off](cut-off-leaf-takes-every-phone.md)
- [Replies stayed on a balancer whose link to phones was dead](dead-uplink-keeps-replies.md)
- [A failure reads as an end on Swift's detached descriptor](detached-descriptor-hides-a-failure.md)
- [A few drivers could have everyone's items deferred](few-drivers-defer-everyones-items.md)
- [The packet that finds a backend dead gets no reset](first-packet-draws-no-reset.md)
- [A Wi-Fi that flapped during a gap in coverage ended living sessions](flapping-wifi-ends-a-living-session.md)
- [One attacker can crowd out other phones at a worker](floods-crowd-out-others.md)
- [A follower that had caught up got `trimmed`](follower-that-has-caught-up-gets-trimmed.md)
- [A round that the phone forgave hid its backend's waking](forgiven-round-hides-a-waking.md)
- [A fresh clone served on beside backends of the last release](fresh-clone-serves-on-beside-the-last-release.md)
- [Four stories of the full audit fail](full-audit-fails-four-stories.md)
- [A held-back session starves the stream that its service is reading](held-back-session-starves-its-reader.md)
- [HTTP/3 requests with bodies use up the backend's ports, and then get 502](http3-posts-use-up-the-backends-ports.md)
- [After every disk is lost, a flood of junk delays the resets of old sessions](junk-delays-the-epoch-search.md)
- [A burst of unknown IDs passes for an overload](a-burst-of-junk-passes-for-an-overload.md)
- [An outage of the ledger stops a plain update that never had a key](ledger-outage-stops-a-plain-update.md)
- [An accepted upload loses its end at HAProxy](left-connection-cuts-an-upload-at-a-proxy.md)
- [Some servers still take part of a body for a request](lenient-servers.md)
- [With one link between zones down, a ready balancer drops a living backend's packets for good](link-between-zones.md)
- [A log that names a request and lacks its last line end is refused, even with a key](log-without-a-last-line-end-is-refused.md)
- [A balancer that no other node answers gives no close for a dead process](lone-balancer-trusts-no-closed-port.md)
- [On a narrow link, a lone upload takes its own queue for others', and fills it](lone-upload-competes-with-itself.md)
- [One lost SYN took a session to the other region's bridge](lost-syn-takes-a-session-to-the-other-regions-bridge.md)
- [Many drivers' unfinished photos use up a backend's open files](many-drivers-photos-use-up-descriptors.md)
- [A node whose kernel refused every reply to phones stayed ready](node-that-cannot-reply-stays-ready.md)
- [A backend that missed a replacement of the token key admits withdrawn tokens, and logs good ones out](old-token-key-logs-drivers-out.md)
- [A backend that knew its clock to be behind accepted expired tokens](one-slow-clock-accepts-expired-tokens.md)
- [Another driver's JWT passes for the owner's](other-drivers-jwt-passes-for-the-owners.md)
- [After 12 s of too many pings, a node stays overloaded for minutes](overload-outlasts-its-cause.md)
- [An overloaded NATS loses arrivals, and may not recover](overloaded-nats-stays-collapsed.md)
- [A passing read error made a repeat delete an announced key](passing-read-error-deletes-an-announced-key.md)
- [A refused photo holds up another delivery's that fits](question-starves-a-lower-priority.md)
- [`rebind()` sends the old ID on the new network](rebind-sends-the-old-id-on-the-new-network.md)
- [A phone whose second session is refused may get no error for a silent owner](refused-phone-never-gives-up-a-silent-owner.md)
- [An app of release 0.2 loses a kept update](released-app-loses-a-kept-update.md)
- [A running backend loads a renewed certificate that lacks its intermediate, and no new phone can connect](renewal-without-its-intermediate-is-loaded.md)
- [A repeated deletion misses a photo that was restored from a copy](repeated-deletion-misses-a-restored-photo.md)
- [A repeated deletion silently missed photos of release 0.3](repeated-deletion-misses-an-undated-photo.md)
- [A phone kept a replaced key's JWT for as long as the keys could not be fetched](replaced-keys-jwt-waits-out-a-key-outage.md)
- [Four kinds of retry show a replaced route after its replacement](replaced-routes-retry-has-no-trace.md)
- [If an app restarts while the stream is away, the stream keeps its newer pings before its older ones](restarted-apps-pings-are-saved-out-of-order.md)
- [A restarted app's ping is saved before its earlier run's, though no backend is given up](restarted-apps-pings-pass-older-ones.md)
- [A restore by one mark goes unseen](restore-by-one-mark-goes-unseen.md)
- [A second restart kept every backend out with the right token key](second-restart-forgets-a-restored-token-key.md)
- [One driver adds headers to another's signed request and shortens its body, and the signature stays good](signed-request-carries-anothers-headers.md)
- [On a far path, each attempt at a bridge was ended before it could open](slow-bridge-waits-for-a-later-attempt.md)
- [A router that is slow to notice a dead balancer sends it everything](slow-router-prefers-a-dead-balancer.md)
- [Standbys' packets filled a fleet again as soon as it was only busy](standbys-fill-a-fleet-again.md)
- [The store's commands could lose a photo, allow a second receipt, or bring back a forgotten one](store-commands-trust-too-much.md)
- [A replaced route's plain retry is shown once the backends have forgotten its key](superseded-update-is-shown-after-a-restart.md)
- [A plain update that was `superseded` is shown when it is sent again with `Homing-Keep`](superseded-update-is-shown-once-it-is-kept.md)
- [A vanished photo's refusal is forgotten](vanished-photos-refusal-is-forgotten.md)
- [A backend that has just woken puts a new run's pings before the earlier run's](woken-backend-dates-a-new-runs-pings-too-early.md)

## Proven impossible to fix

- [A clone takes over from a paused fleet](clone-takes-over-from-a-paused-fleet.md)
- [A balancer that is cut from a worker loses its packets for up to 1 s](cut-link-loses-packets.md)
- [A deletion by age leaves a copy of an undecided photo of 0.3.0](deletion-by-age-leaves-an-undecided-copy.md)
- [With a full store, backends that restarted together refused every session](full-store-refuses-all-sessions.md)
- [When half of the fleet vanishes, a balancer among them, stock clients get no close](half-the-fleet-vanishes.md)
- [While one stream is away, a stream of the same subjects in another account waits](lost-stream-starves-another-account.md)
- [Photos that release 0.2 queued before a first session go to whoever opens the folder](old-photos-go-to-the-first-driver.md)
- [A damaged photo that release 0.2 queued gets a receipt](old-queue-has-no-checksum.md)
- [A firewall that rejected the balancers' packets got a living backend declared dead](rejecting-firewall.md)
- [A backend that restarts on a full folder admits no driver](restart-on-a-full-folder-admits-nobody.md)
- [A whole listing lacks a photo that MinIO hides](whole-listing-lacks-a-hidden-photo.md)

## Fixed

- [No key can be withdrawn while a later part of the ledger is away](absent-part-stops-a-keys-withdrawal.md)
- [A bridge drops a whole request if its client ends its side before the answer](bridge-drops-a-whole-request-whose-sender-has-gone.md)
- [A phone on a bridge can reach another pool's service](bridged-phone-reaches-another-pool.md)
- [A closed courier leaves its driver online, if the app holds a stream that has ended](closed-courier-leaves-its-driver-online.md)
- [`create` opened a restored ledger with no rebuild, if a move had it closed at its backup](create-hides-a-restored-closed-ledger.md)
- [While the first nameserver was silent, a backend could not connect to its ledger](dead-nameserver-stops-all-receipts.md)
- [While the ledger or the bucket is away, each waiting photo is sent whole again and again](deferred-photo-is-sent-whole-at-every-try.md)
- [`delete` never warns that a reader has kept an erased body in the ledger's log](delete-hides-that-a-backup-kept-the-erased-body.md)
- [`delete` and `verify` leave what a dead backend was writing](delete-leaves-a-dead-backends-unfinished-write.md)
- [A door does not show the certificate that its backend has in force](doors-certificate-is-not-the-backends.md)
- [A bridge lost an HTTP/1.1 upload that its service had accepted early](early-answer-loses-an-upload-at-a-bridge.md)
- [Envoy never takes a new fleet secret's key, and serves nobody once the old one is retired](envoy-keeps-minting-under-a-retired-secret.md)
- [Expired updates were cleared at a fixed pace, so a busy fleet's ledger grew without bound](expired-updates-fill-the-ledger.md)
- [A failover needed twice the connections that the manual asks for](failover-needs-twice-the-connections.md)
- [A backend whose clock is fast calls a sound revocation invalid](fast-clock-calls-a-revocation-invalid.md)
- [`import` can drop a withdrawal of a JWT key, or bring back an undone one](given-up-move-brings-back-a-withdrawal.md)
- [A nearly idle worker took stalls for a CPU quota](idle-worker-takes-stalls-for-a-quota.md)
- [`import` counts erased items as imported](import-counts-erased-items-as-imported.md)
- [`import` migrates the backup that it reads](import-migrates-the-backup-that-it-reads.md)
- [A `PUT` of an item ignored `Content-Encoding` and `Content-Digest`](items-put-ignores-its-encoding.md)
- [After one fault, a fleet that carried its kept updates with ease stayed overloaded](kept-updates-keep-a-fleet-down.md)
- [A `create` that is run again gives receipts to writes that never had one](killed-create-gives-an-orphan-a-receipt.md)
- [`list`, `read` and `import` take the empty store beneath an unmounted volume](list-and-import-take-an-unmounted-folder.md)
- [A backend that was lost behind a pooler could keep a row of the ledger locked](lost-backend-behind-a-pooler-locks-the-ledger.md)
- [Each reading of a mailbox can scan every driver's kept updates](mailbox-reading-scans-every-kept-update.md)
- [With over 16 MiB of revocations, a restarted backend stayed unready for minutes](many-revocations-stall-dispatch-after-a-restart.md)
- [A far standby stayed refused after its `fsync` was turned on again](mended-standby-stays-refused.md)
- [An old `delete` that runs through `migrate --finish` leaves erased bodies in the events](old-delete-runs-on-through-the-finish.md)
- [An old kept update stopped every plain one with a lower sequence](old-kept-update-stops-all-plain-ones.md)
- [After an outage, receipts rested on a reachable standby whose `fsync` was off](outage-hides-a-standby-without-fsync.md)
- [The salvage of a fleet's own folder dropped withdrawals of JWT keys](own-salvage-drops-a-withdrawal.md)
- [A full worker holds updates for as long as it is full, and stops all photos](piled-updates-wait-without-limit.md)
- [A worker under a CPU quota collapses in a rush of photos](quota-hides-a-workers-shortage.md)
- [`recover` deleted a confirmed photo from a backup whose equal files were joined](recover-deletes-deduplicated-photos.md)
- [A phone whose disk is full can keep its confirmed photos, and queue no more](refused-rename-keeps-a-confirmed-photo.md)
- [A second `import --final` gives receipts to the writes that the first one left](repeated-final-import-gives-an-orphan-a-receipt.md)
- [A balancer that waits for its cores sheds watches for minutes](robbed-balancer-sheds-watches.md)
- [A running client never follows DNS, and reaches whichever service has its old address](running-client-never-follows-dns.md)
- [A rush of new phones leaves a worker little time for handshakes](rush-of-handshakes-costs-a-worker-its-peak.md)
- [A late salvage called a confirmed photo erased, if an earlier release once forgot the same bytes](salvage-drops-a-photo-that-was-sent-again.md)
- [A ledger's stall of 3 s ended `recover`](short-stall-fails-a-recovery.md)
- [A backend that `migrate --finish` has shut out still serves, and takes a withdrawn token key](shut-out-backend-serves-a-withdrawn-key.md)
- [Just after an import, a slow clock still dates a new photo for deletion](slow-clock-after-an-import-loses-a-photo.md)
- [With a slow resolver, a driver's request went to an address that DNS had dropped](slow-resolver-sends-a-request-to-the-old-address.md)
- [`photos create` failed now and then on a sound PostgreSQL](stray-warning-fails-a-connection.md)
- [A topic's update stops at a newer session on another backend](topic-stops-at-a-newer-session.md)
- [A topic's update is shown by an app whose token does not name the topic](topics-update-is-shown-outside-its-topic.md)
- [A truncated listing with no continuation token passes for the whole](truncated-listing-passes-for-the-whole.md)
- [A queue full of updates refused renewals and receipts](updates-crowd-out-renewals.md)
- [A case read a node's log before it was written](case-reads-a-log-before-it-is-written.md)
- [The phones' packages said "connected on wifi" of a session on cellular](connected-names-the-wrong-network.md)
- [A silent name server kept a withdrawn JWT key valid](dead-nameserver-keeps-a-withdrawn-key.md)
- [A deletion by age erased today's photos if its machine's clock was ahead](delete-by-age-trusts-the-commands-clock.md)
- [Some of dispatch's tests assumed that no process stands still](dispatch-tests-assume-that-nothing-stalls.md)
- [Each wake doubled the pause before a phone asked for a token again](each-wake-doubles-the-tokens-pause.md)
- [A request to `homing.photos` made the relay pass over an event](follower-makes-the-relay-skip-an-event.md)
- [A full disk was called a missing permission](full-disk-is-called-a-missing-permission.md)
- [A hung HTTP/2 connection to the login service kept a withdrawn JWT key valid](hung-login-node-keeps-a-withdrawn-key.md)
- [The phones' test of restarts closed a session whose backend had only paused](phone-test-closes-a-session-that-only-paused.md)
- [The phones' tests killed a backend that did not have the session](phone-test-kills-the-wrong-backend.md)
- [The steps `phone` and `dispatch` failed on a disk that stalled](phone-test-meets-a-stalled-disk.md)
- [Parts of the phones' tests assumed that no thread stands still](phone-tests-assume-that-nothing-stalls.md)
- [The phones' tests did not expect a paused backend to cost a session](phone-tests-miss-a-second-session.md)
- [The phones' test of a WebSocket did not answer NATS's pings](phone-tests-websocket-ignores-pings.md)
- [A server with only a retired fleet secret passed for the fleet](retired-secret-still-poses-as-the-fleet.md)
- [One silent address of the login service kept a withdrawn JWT key valid](silent-login-address-keeps-a-withdrawn-key.md)
- [A photo that came while the ledger's clock was slow was erased by the next deletion](slow-clock-dates-a-receipt-for-deletion.md)
- [A sound ledger was said to skip its standby](sound-ledger-is-said-to-skip-its-standby.md)
- [A stalled ledger made a backend with a wrong NATS password ready](stalled-ledger-passes-a-wrong-nats-password.md)
- [A backend that a test had just stopped still answered](stopped-backend-answers-a-test.md)
- [A ticket told an onlooker which worker had issued it](ticket-names-its-backend.md)
- [Two cases assume that no node stands still](two-cases-assume-that-no-node-stands-still.md)
- [The audit took another handshake's ID for a session's own](audit-takes-another-handshakes-id.md)
- [A cut-off answer looked whole to an HTTP/1.0 client of a bridge](cut-answer-looks-whole-by-http-1-0.md)
- [A server called itself ready after its drain had begun](draining-server-is-still-ready.md)
- [A bridge's repeated DELETE ran again when a hung backend woke](hung-backend-runs-a-delete-after-later-requests.md)
- [A pool whose last machine was lost was still called served](lost-pool-is-called-served.md)
- [`migrate` took another fleet's ledger](migrate-takes-another-fleets-ledger.md)
- [A move into a bucket revived a withdrawn JWT key](move-into-a-bucket-revives-a-withdrawn-jwt-key.md)
- [A restore revived a withdrawn JWT key, and nothing said so](restore-revives-a-withdrawn-jwt-key-unseen.md)
- [A thread that stood still after a close never sent it](stall-loses-a-close.md)
- [A thread that stood still after a session's last handle never sent its reset](stall-loses-a-reset.md)
- [A balancer's brief stall cost a stock client its reset](stalled-balancer-misses-a-reset.md)
- [A simulator whose own thread stood still called P3 broken](stalled-simulator-calls-p3-broken.md)
- [Tests assumed that a client keeps to one port and one session](tests-assume-one-port-and-one-session.md)
- [Three tests took a stalled worker's doubts for a fault](tests-count-a-balancers-own-packets.md)
- [Tests met each other's ports and packets](tests-share-ports-and-a-secret.md)
- [Tests took a pause for something that had happened](tests-take-a-pause-for-an-event.md)
- [A firewall that blocks only outbound UDP passes for a false alarm](firewall-passes-for-a-false-alarm.md)
- [Release 0.2 can take back a bucket that allows no tab in a key](earlier-create-takes-back-a-bucket-without-tabs.md)
- [The key that keeps release 0.2 out spoils other programs' listings](fence-spoils-other-programs-listings.md)
- [A quiet phone whose socket is killed twice in a second is left with none](socket-killed-twice-holds-an-update.md)
- [A fleet that started afresh accepted a wrong store](a-fresh-fleet-accepts-a-wrong-store.md)
- [A slow photo went up whole on two sessions](a-slow-photo-went-up-twice.md)
- [An abandoned repeat panics in the store](abandoned-repeat-panics-in-the-store.md)
- [Connections that were reset while held back kept their streams](aborted-connections-block-connect.md)
- [An absent part of the ledger stops all kept updates](absent-part-stops-all-kept-updates.md)
- [While any one part of a split ledger is away, no driver of any part gets a receipt](absent-part-stops-every-drivers-photos.md)
- [No backend saved pieces while any part of the ledger was away](absent-part-stops-every-drivers-pieces.md)
- [`acceptStream` never gave an older session's streams, though the phone acknowledged them](accept-stream-forgets-the-older-session.md)
- [`create` on a copy excused receipts that the fleet's store gave for two minutes afterwards](acceptance-excuses-later-receipts.md)
- [After `create` on a backup, its copy gave receipts while half copied](accepted-backup-serves-half-copied.md)
- [The client acknowledged a stream on a session that the application never got](acknowledged-on-a-session-never-given.md)
- [A client acknowledges a stream, and discards it with its session](acknowledged-stream-is-dropped-with-its-session.md)
- [A receipt could be false if the store's address alternated between stores](address-alternates-between-stores.md)
- [With one listed balancer switched off, a pause of the only backend made every balancer unready](all-balancers-stand-aside-for-a-heard-backend.md)
- [One lost request of an anchor's renewal held every receipt of its backend for 30 s](anchor-renewal-holds-every-receipt.md)
- [Announced NATS servers delayed a redial, or were not used](announced-servers-delay-a-redial.md)
- [An arrival or a departure is lost if the link to NATS breaks under it](arrival-dies-with-a-link.md)
- [A phone whose token had under ten minutes left was asked for a fresh one late](asked-late-for-a-token.md)
- [A backend that started while the photos' stream was away repeated every ping](away-photo-stream-repeats-every-ping.md)
- [A backend was slow to be ready](backend-is-slow-to-be-ready.md)
- [A balancer whose `backend_network` leaves out a backend drops its packets, or resets its sessions](backend-outside-the-network.md)
- [A ready balancer drops the packets of a backend that started beyond a cut](backend-starts-beyond-a-cut.md)
- [A backend that waits for a balancer serves with a withdrawn token key](backend-that-joins-late-admits-a-withdrawn-token.md)
- [A backend without a ledger hides an outage](backend-without-a-ledger-hides-an-outage.md)
- [A backend without dispatch admitted a revoked driver](backend-without-dispatch-admits-a-revoked-driver.md)
- [A backend that is unready for lack of JWT keys is still given new sessions, and turns each away](backend-without-jwt-keys-takes-sessions.md)
- [While one backend is cut from NATS, no answer is `offline`](backend-without-nats-hides-who-is-offline.md)
- [A backend that has lost NATS keeps its shards, so other backends' drivers get no updates for 33 s](backend-without-nats-keeps-its-shards.md)
- [A backend without NATS stops every `kept`](backend-without-nats-stops-kept.md)
- [Running backends made `cp -a` fail during a restore](backends-break-a-restoring-copy.md)
- [Once 8,000 small items wait for their events, a ledger behind a link of 100 Mbit/s never publishes another photo's event](backlog-of-events-never-fits-one-request.md)
- [A backlog of small items closes sessions](backlog-of-items-closes-sessions.md)
- [2.9 MB of empty pings behind a gap made a spike of 45 MiB](backlog-of-pings-makes-a-spike.md)
- [A backup revived a photo that was forgotten in the bucket](backup-revives-a-photo-forgotten-in-the-bucket.md)
- [A backup revived what the last release had imported](backup-revives-what-the-last-release-imported.md)
- [Bad renewals that are read at a token's expiry are not rationed](bad-renewals-at-expiry-freeze-a-worker.md)
- [One driver's wrongly signed JWTs freeze a worker for over 20 s, until the fleet declares it dead](bad-renewals-freeze-a-worker.md)
- [Junk makes a balancer grow by almost 5 MiB](balancer-grows-under-junk.md)
- [A balancer's restart withdraws the others' verdicts](balancer-restart-withdraws-a-verdict.md)
- [`retire-secret` never succeeded while balancers kept failing](balancer-restarts-hold-the-old-secret.md)
- [In an outage of the ledger, 20 s with no balancer's answer stops every session until the ledger returns](balancers-pause-stops-the-fleet-in-an-outage.md)
- [Of balancers that start together on one address, one sometimes exits with `Address already in use`](balancers-started-together.md)
- [A bar could expire before its bytes were gone](bar-expires-before-its-bytes-are-gone.md)
- [Uploads that had sent only a header took about 1 kB each, and counted as a quarter of that](begun-uploads-escape-the-budget.md)
- [After an HTTP/1.0 reply, the next upload of unknown length lost its body and got 200](body-dropped-after-http10-reply.md)
- [Backends that are added to the smaller side of a cut give it a majority, and living sessions end](both-sides-grow.md)
- [A phone cannot reach a bridge whose front speaks TLS 1.2 under the fleet's own root](bridge-behind-tls-1-2-is-unreachable.md)
- [A full bridge whose admin port has idle connections runs out of descriptors, spins, and leaves new connections waiting](bridge-spins-without-descriptors.md)
- [One refused listing made a backend forget its streams](brief-refusal-unguards-a-stream.md)
- [A backend that dies in its first second with no lease is never `gone`](briefly-serving-backend-is-never-gone.md)
- [A service's broadcast closes sessions](broadcast-closes-drivers-sessions.md)
- [A chain that failed every session passed `homing check`, and some reloads](broken-chain-passes-check-again.md)
- [A backend whose `$TMPDIR` was full refused large photos for ever, but stayed ready and kept its phones](broken-tmpdir-keeps-phones.md)
- [After a bucket was copied to a folder, every user could read the photos in its claims](bucket-copied-to-a-folder-is-readable.md)
- [With `[courier.s3]` set and `courier.photos` left out or mistyped, receipts came from the local disk](bucket-settings-silently-unused.md)
- [A burst of downloads through a gateway had sessions closed for memory](burst-of-downloads-closes-sessions.md)
- [A busy reader behind a forwarded connection gets part of a whole stream, and a clean end](busy-reader-is-cut-off.md)
- [A worker that was only busy made an update wait 19 s beside a sound standby](busy-worker-delays-an-update-by-a-standby.md)
- [One client's cancelled upload destroyed another's accepted upload](cancel-cuts-another-clients-upload.md)
- [In Kotlin, cancelling the reader of outcomes before `shutdown()` lost a receipt or a refusal](cancelled-reader-loses-an-outcome.md)
- [An upload that was cancelled in a dead zone was sent afterwards](cancelled-upload-is-sent.md)
- [Cancelled HTTP/3 uploads kept their streams](cancelled-uploads-block-session.md)
- [Cancelled HTTP/3 uploads keep sockets and charges](cancelled-uploads-outlive-their-clients.md)
- [A cancelled write left a hole in a phone's stream](cancelled-write-leaves-a-hole.md)
- [`init`, `check` and SIGHUP passed certificates that no phone accepts](certificates-no-phone-accepts.md)
- [A reload to another login service keeps the old issuer's sessions while the new URL is down](changed-issuer-keeps-its-sessions.md)
- [The chart's backends could not store a large photo](chart-cannot-store-a-large-or-slow-photo.md)
- [Behind a leaf node, `homing check` fails settings that work, and can advise a harmful change](check-asks-the-leafs-jetstream.md)
- [`homing check` did not look at the state directory of the shipped unit](check-ignores-the-units-state.md)
- [`homing check` passes a NATS account whose `max_payload` is too small, and backends then refuse large pings](check-misses-an-accounts-max-payload.md)
- [`homing check` passed while PostgreSQL's data disk was full](check-passes-a-full-ledger.md)
- [`homing check` passes a gateway whose ledger does not exist, and which then serves nobody](check-passes-a-gateway-with-no-ledger.md)
- [`homing check` passed a bucket's key that cannot list marks](check-passes-a-key-that-cannot-list.md)
- [`homing check` passes a bucket's key that cannot store photos, or cannot delete](check-passes-a-key-that-cannot-store.md)
- [`homing check` passes a store's folder that is mounted read-only](check-passes-a-read-only-folder.md)
- [`homing check` passes a stream on `homing.*.*` or `homing.>`, which then answers every update and revocation in the fleet's place](check-passes-a-stream-that-answers-requests.md)
- [`homing check` passed a store that the backend refused as older](check-passes-an-older-store.md)
- [`homing check` passes a JWKS whose only key verifies nothing, and a ready backend then refuses every driver's JWT](check-passes-keys-that-verify-nothing.md)
- [`homing check` calls settings good with which the node then refuses to start](check-passes-settings-that-stop-a-node.md)
- [`homing check` passed nine mistakes](check-passes-what-a-backend-cannot-use.md)
- [`homing check` and SIGHUP refused a chain that phones accept](check-refuses-a-working-chain.md)
- [The simulator held a handover to P8 while no balancer was running](checker-misses-a-dead-fleet.md)
- [The simulator took a dead backend's session for a living one](checker-misses-a-death-in-the-handshake.md)
- [A restore that copied `v1/checks/` last was accepted with no `create`](checks-last-accepts-itself.md)
- [The remedy that `check` named discarded a folder's ledger](checks-remedy-discards-a-folders-ledger.md)
- [A silent session can spend IDs that it keeps for moves on ports that then fail](checks-spend-kept-ids.md)
- [A move's events lead nowhere if a killed import was cleared up](cleared-import-leaves-events-with-dead-keys.md)
- [A request that the client's own GOAWAY overtook was acknowledged and never served](client-goaway-drops-request.md)
- [A backend that started with its clock ahead forgot revocations for good](clock-ahead-forgets-revocations.md)
- [A clock that was once ahead gave picked sequences a lead for good](clock-lead-is-kept-for-ever.md)
- [A clock that was ahead for a moment ended sessions early](clock-that-is-set-back-ends-a-session-early.md)
- [A cloned disk passed for the store](cloned-disk-passes-for-the-store.md)
- [A service that wrote while it read lost the end of an acknowledged upload](close-drops-acknowledged-upload.md)
- [A close that meets a move reads as a dead backend](close-during-a-move-reads-as-a-dead-backend.md)
- [An import into a healthy MinIO failed for one photo](closed-connection-fails-a-claim.md)
- [A closed courier leaves a read waiting](closed-courier-leaves-a-read-waiting.md)
- [A closed courier goes on sending a photo, so a cancelled one is stored and its retake is refused](closed-courier-stores-a-cancelled-photo.md)
- [A connection that closed during its TLS handshake hung the client](closed-handshake-hangs-the-client.md)
- [Closed sessions held 312 MiB for a hung service, on a budget of 32](closed-sessions-escape-budget.md)
- [Closing the courier discards the rest of a finished stream](closing-the-courier-drops-finished-streams.md)
- [Three commands trusted a source that they had not checked](commands-leave-their-sources-unchecked.md)
- [A backend that had been declared dead took new sessions, and they ended with the rest](condemned-backend-takes-sessions.md)
- [A backend that was declared dead kept its sessions if a restarted balancer answered it first](condemned-sessions-linger.md)
- [A confirmed ping was lost if its backend or NATS server died](confirmed-ping-dies-with-a-node.md)
- [32 photos of one byte took a backend from 82 to 1,000 MiB](conflicts-read-outside-the-budget.md)
- [`homing connect` bypassed a new VPN](connect-bypasses-a-new-vpn.md)
- [`homing connect` bypasses a VPN that bars IPv6](connect-bypasses-a-vpn-that-blocks-ipv6.md)
- [`homing connect --service` calls a good JWT invalid if `courier.jwt.claim` is not `sub`](connect-cannot-use-a-jwts-claim.md)
- [Stopping `homing connect` left the service's connections open for three minutes](connect-exit-leaves-connections.md)
- [`homing connect NAME:PORT` exited if it started before DNS was up](connect-exits-without-dns.md)
- [`homing connect` gave up its working path when a route came back briefly](connect-flap-drops-working-path.md)
- [`homing connect` drops its only working route for good after a blink of that link](connect-forgets-working-route.md)
- [Over IPv6, `homing connect` ignores a route that a firewall's mark chooses](connect-ignores-ipv6-marks.md)
- [`homing connect --no-standby` keeps to cellular after Wi-Fi has got the better metric](connect-keeps-to-a-link-that-is-first-no-more.md)
- [`homing connect` reported a lifted revocation](connect-reports-a-lifted-revocation.md)
- [`homing connect --service` resets a connection that has waited 10 s for one of the session's 64 streams](connect-resets-its-65th-connection.md)
- [After 1 s of silence on Wi-Fi, `homing connect --no-standby` moves to an IPv6-only cellular link and does not return](connect-stays-on-the-costly-link.md)
- [An acceptance that arrived with a copy was taken for the operator's](copied-acceptance-counts-as-create.md)
- [An address that alternates with a backup of the bucket gives false receipts](copied-anchor-gives-false-receipts.md)
- [A store that was copied to too long a prefix on Garage passed `create` and `check`](copied-bucket-skips-the-longest-key.md)
- [With no quorum and no ledger, one backend's crash held all the others](crash-holds-a-fleet-with-no-quorum.md)
- [A crash while saving lost the JWT keys](crash-while-saving-loses-the-jwt-keys.md)
- [A crashed balancer is passed on to later successors, so answers and verdicts stop](crashed-balancer-is-passed-on.md)
- [After a balancer's crash, replacing the survivor left dispatch `unknown`](crashed-balancer-leaves-answers-unknown.md)
- [`photos create` as root made a store that the folder's owner could not open](create-as-root-locks-out-the-owner.md)
- [`create` could date a restored copy at the present](create-dates-a-copy-too-late.md)
- [After a restore, `homing check` advises `create`, which hides the ledger's losses](create-hides-a-restored-ledger.md)
- [`create` took back an abandoned ledger](create-takes-back-an-abandoned-ledger.md)
- [`photos create` on a wrong clock vouched for later copies, or for nothing](create-trusts-the-operators-clock.md)
- [A crowded backend saves a restarted app's pings out of order](crowded-backend-drops-a-restarted-apps-pings.md)
- [A cut link sends new sessions to a cordoned backend](cut-link-sends-sessions-to-a-cordoned-backend.md)
- [One cut link stops key rotation for the whole fleet](cut-link-stops-key-rotation.md)
- [Half of Jetty's answer to a POST arrives as a whole 200](cut-off-answer-to-a-post-looks-whole.md)
- [A backend that was cut off went on feeding open streams](cut-off-backend-feeds-open-streams.md)
- [A backend that was cut off served a revoked driver](cut-off-backend-serves-a-revoked-driver.md)
- [A backend beyond a cut sends the whole fleet's photo events to nobody](cut-off-backend-takes-all-photo-events.md)
- [A phone gives up a living session when its balancer is cut off with another backend](cut-off-balancer-supersedes-a-session.md)
- [A phone keeps returning to a bridge that is cut from its balancers](cut-off-bridge-keeps-its-sessions.md)
- [`cut_off` misses a reset that a read has taken](cut-off-misses-a-reset.md)
- [A balancer that started in a cut-off rack declared every backend dead](cut-off-newcomer-kills-fleet.md)
- [A region that is cut from the shared ledger and NATS takes that for an outage, and serves a revoked driver for as long as the cut lasts](cut-off-region-serves-a-revoked-driver.md)
- [A region with no `[dispatch]` takes its cut from the ledger for an outage](cut-off-region-without-dispatch-serves-on.md)
- [`offline`, `backends` and `revoked` left out the backends beyond a cut, on both of its sides](cut-off-zone-outlasts-revocation.md)
- [A backend that is cut off together with one balancer takes that for an outage, and serves a revoked driver for as long as the cut lasts](cut-off-zone-serves-a-revoked-driver.md)
- [When a cut shifted after ten minutes, the side that had been the larger ended living sessions](cut-shifts-after-ten-minutes.md)
- [When a cut shifted, the side that had been the larger condemned a backend of the other](cut-shifts-without-restart.md)
- [A balancer on the smaller side of a cut condemned a backend that had moved to the larger side](cut-shifts.md)
- [A damaged owner file gives photos away](damaged-owner-file-gives-photos-away.md)
- [A queued photo that was damaged on the phone's disk got a receipt](damaged-queue-file-gets-receipt.md)
- [A damaged memory of updates refuses new routes](damaged-update-log-refuses-new-routes.md)
- [A dead backend left a photo with no link](dead-backend-leaves-a-photo-unlinked.md)
- [After `switch_to` a network that never answers, no new session is dialled on the one that works](dead-choice-is-the-only-one-dialled.md)
- [A dead phone with an unread update blocks the living one](dead-phone-with-an-unread-update-blocks-the-living-one.md)
- [A dead relay keeps subscribers waiting](dead-relay-keeps-subscribers-waiting.md)
- [After a dead zone and a move, a few connections still waited long for a paused balancer](dead-zone-move-still-waits.md)
- [An app that started in a dead zone was told that its token was refused](dead-zone-reads-as-bad-token.md)
- [A few seconds of dead Wi-Fi before a move lost the session, if the new network's first port was dead](dead-zone-then-move-strands-session.md)
- [Workers went on replying through a balancer that heard nothing](deaf-balancer-keeps-replies.md)
- [A deletion by age leaves a later copy of the erased photo, and `recover` gives that a receipt](delete-by-age-leaves-a-repeats-copy.md)
- [`delete --name` dropped other items' events](delete-by-name-drops-other-items-events.md)
- [`delete` left a crashed backend's copy](delete-leaves-a-crashed-backends-copy.md)
- [`delete` left photos that were set aside](delete-leaves-photos-that-were-set-aside.md)
- [`delete` leaves a photo that is mended while it runs](delete-misses-a-photo-that-is-mended.md)
- [`delete` says that photos are erased, having deleted in a wrong bucket](delete-succeeds-in-a-wrong-bucket.md)
- [One driver whom NATS refuses stops the other drivers' events](denied-driver-holds-up-the-others.md)
- [When NATS denies one driver's photo subject, that driver's waiting events come to stop every other driver's](denied-drivers-items-stop-all-photo-events.md)
- [Events that NATS refuses are dropped uncounted](denied-events-are-lost-uncounted.md)
- [If NATS denies `homing.quiet.*`, a driver who has once been silent has no more arrivals announced by that backend](denied-quiet-holds-up-arrivals.md)
- [A detached descriptor drops the rest of a whole answer when a write fails, and shows a clean end](detached-descriptor-cuts-a-whole-answer.md)
- [A healthy balancer stands aside for good if its route to phones has no gateway](device-route-keeps-a-balancer-aside.md)
- [A phone that dials while one balancer has failed waits for seconds](dial-behind-failed-balancer.md)
- [With direct return for the IPv4 address, every reply to an IPv6 phone is dropped](direct-return-other-address.md)
- [A store with high latency got one photo every 15 s](distant-store-gets-one-place.md)
- [A doubted session cancels every pause between dials](doubted-session-cancels-every-backoff.md)
- [With no token source, `enqueue` hangs for good after another driver's JWT](doubted-token-hangs-enqueue.md)
- [A drained balancer keeps a small fleet from giving verdicts](drain-blocks-verdicts-in-a-small-fleet.md)
- [Without NATS, `homing drain` takes twice its time, and a repeat cannot find the backend](drain-by-command-counts-its-time-twice.md)
- [A drain at once closes a session that its handler holds](drain-closes-a-held-session-at-once.md)
- [A drain cuts a whole upload that its service is reading](drain-cuts-a-whole-upload-that-is-being-read.md)
- [A drain cut an HTTP/3 upload that already had its 2xx](drain-cuts-accepted-upload.md)
- [A drain cuts an advancing upload through a gateway](drain-cuts-an-advancing-gateway-upload.md)
- [A planned stop drops arrivals and departures while NATS is away](drain-drops-a-departure-while-nats-is-away.md)
- [A planned stop cancelled handlers that were still reading acknowledged bytes](drain-drops-acknowledged-bytes.md)
- [A draining backend left its last photo's pieces](drain-leaves-the-last-photos-pieces.md)
- [Once a draining backend's first worker was empty, every receipt took 3.9 s](drain-slows-receipts.md)
- [A drained worker stopped before the clients that it had sent a Retry returned](drain-strands-retried-dials.md)
- [A balancer that has drained and gone blocks the verdict on lost backends](drained-balancer-blocks-verdict.md)
- [After a scale-down and a restart, the key never rotates and lost backends are never declared dead](drained-balancers-still-vote.md)
- [A rolling restart of balancers during a cut dropped a backend from the fleet's size](draining-balancer-stands-in-for-a-backend.md)
- [A node that drained on SIGTERM dropped SIGHUP](draining-node-ignores-sighup.md)
- [A draining worker that returns from a long cut keeps its IDs](draining-worker-keeps-exposed-ids.md)
- [A handler that returned lost a stream finished through `with_connection`, and the codes of resets and stops](dropped-session-loses-last-frames.md)
- [An earlier release's `create` took a migrated bucket back](earlier-create-takes-a-bucket-back.md)
- [An early answer is lost in a gap in coverage](early-answer-is-lost-in-a-gap.md)
- [A service's early answer is lost in its reset](early-answer-is-lost-in-a-reset.md)
- [A service that answers early loses the rest of an upload](early-answer-loses-the-rest-of-an-upload.md)
- [A healthy HTTP/3 session was closed after 1,000 requests were cancelled before their headers](early-cancels-close-session.md)
- [A renewed certificate that is not yet valid by the backend's clock is refused once and never tried again](early-certificate-is-never-loaded.md)
- [A backend that starts while NATS elects a leader has its pings kept out of order](election-reorders-a-new-backends-pings.md)
- [An emptied key set kept its keys](emptied-key-set-keeps-its-keys.md)
- [A folder that small items have filled stays full after they are erased](emptied-ledger-takes-no-small-items.md)
- [A drained worker's closed port condemns its living siblings](emptied-worker-condemns-its-siblings.md)
- [An endpoint that briefly led to an empty bucket lost every new photo](empty-bucket-gives-receipts.md)
- [A key with an empty `key_ops` was skipped](empty-key-ops-skips-a-good-key.md)
- [A response whose trailers were all hop-by-hop closed the session](empty-trailers-close-session.md)
- [On a MinIO that encrypts, a delivery whose ID ends in `__XLDIR__` gets no answer](encrypted-minio-sticks-xldir-delivery.md)
- [A deleted small item's body stayed in SQLite's files](erased-body-stays-in-the-ledgers-files.md)
- [An erased photo stayed in a bucket that had been a folder](erased-photo-stays-in-a-bucket-that-was-a-folder.md)
- [A front's error page gave false receipts and false conflicts, and then stopped the fleet's photos](error-page-gives-false-receipts.md)
- [A short cut, stall or planned restart of NATS lost confirmed pings and photo events, uncounted](events-lost-in-a-nats-cut.md)
- [A session that was closed for memory lost the acknowledged bytes that were being read](eviction-drops-acknowledged-bytes.md)
- [An eviction did not free a session's table of streams, so it went on to close every stranger](eviction-frees-nothing-and-closes-everyone.md)
- [The example follower missed a new part](example-follower-misses-a-new-part.md)
- [An expired issuer still admitted clients](expired-issuer-still-admits-clients.md)
- [While the key set cannot be fetched, a client that starts with an expired JWT under a retired key never asks for a fresh one, and gets no session](expired-jwt-waits-out-a-key-outage.md)
- [A refused `create` stopped the fleet's receipts](failed-create-stops-the-fleets-receipts.md)
- [After a directory's sync failed, the retry got a receipt for a name that was not on the disk](failed-directory-sync-is-forgotten.md)
- [A front whose bridge has died hides every other bridge](failed-front-hides-the-other-bridges.md)
- [A folder's link that failed was missing until `verify` ran](failed-link-is-never-made.md)
- [A failed store hides a cut from the ledger](failed-store-hides-a-cut-from-the-ledger.md)
- [A move is late if rebindings drive a phone back to a network that then goes away](fallback-dies-during-rebinds.md)
- [A far region never reached the ledger](far-region-never-reaches-the-ledger.md)
- [A service wrote for up to 180 s, with no error, to a client that had closed](feed-outlives-its-reader.md)
- [While the photos' stream is away, `homing.photos` says that a program has caught up when hundreds of receipts' events are missing](fetch-is-caught-up-without-the-latest-photos.md)
- [One machine's wrong clock makes a sound backend misjudge tokens](few-wrong-clocks-outvote-a-sound-one.md)
- [When an idle backend pauses beyond a slow link, another's filler breaks the NATS route, and a healthy driver's confirmed pings are lost](filler-breaks-a-nats-route-and-loses-sent-pings.md)
- [JetStream's first error made a new backend forget its photos' events](first-jetstream-error-drops-photo-events.md)
- [An app that names no driver waited without end to queue its first photo offline](first-photo-waits-for-a-token.md)
- [The HTTP/3 gateway dropped whole requests of a session that closed before it was first served](first-request-lost-at-close.md)
- [A dead session hangs once its successor has ended](first-session-hangs-once-its-successor-dies.md)
- [Five new backends on a wrong store outvoted the true ones](five-newcomers-prove-a-wrong-store.md)
- [Balancers went back to the old secret for a returning backend, and step 4 stranded its sessions](fleet-goes-back-after-retire.md)
- [An honest phone can be shed as a flooder, and no metric shows that a flooder is shed](flooders-twin-is-shed.md)
- [A folded header forged a certificate](folded-header-forges-a-certificate.md)
- [A short outage of a folder store shuffles the queue](folder-outage-shuffles-the-queue.md)
- [Ann's folder took Bob's photos without an error, and stored them as Ann's](folder-takes-another-drivers-photos.md)
- [A follower skipped events after a move](follower-skips-events-after-a-move.md)
- [A follower skips events if a later backup is restored after an earlier one](follower-skips-events-of-a-second-restore.md)
- [A follower skipped what a restore imported](follower-skips-what-a-restore-imports.md)
- [`homing forget-absent` stops at a balancer of release 0.2](forget-absent-stops-at-an-old-balancer.md)
- [A backend that was not allowed to go first held up the one that was](founder-that-may-not-found.md)
- [A front that answered 404 for two seconds let a retake overwrite a photo on Garage](front-404-overwrites-photo.md)
- [Behind a front with a wrong clock, one refused request stopped a backend's receipts for good](fronts-wrong-clock-stops-receipts-for-good.md)
- [A suspended app ends a living session](frozen-app-ends-a-living-session.md)
- [A full backend that alone loses the store never sends its phones away](full-backend-keeps-phones.md)
- [A backend that refused every new session said that it was ready](full-backend-says-ready.md)
- [A full disk shows a read update again](full-disk-shows-a-read-update-again.md)
- [An update that was read on a full disk was shown again by a later run](full-disk-shows-update-twice.md)
- [Once phones have filled a folder's disk, `homing photos delete` fails, so no command can free any space](full-folder-refuses-to-delete.md)
- [While PostgreSQL's data disk is full, no photo gets a receipt, but backends call their store ready and `check` passes](full-ledger-leaves-the-store-ready.md)
- [A full store gave a repeat no receipt](full-store-gives-a-repeat-no-receipt.md)
- [A full store stopped small items after a restart](full-store-stops-small-items-after-a-restart.md)
- [A gap in coverage joins two short cuts into one](gap-in-coverage-joins-two-short-cuts.md)
- [On Garage, a prefix that the manual allows made `photos create` fail](garage-prefix-of-the-manual-fails.md)
- [A gateway closes sessions when uploads or many clients' requests fill its memory](gateway-closes-sessions-for-memory.md)
- [A backend with only `[forward]` follows the unused ledger that `homing init` left, and serves revoked drivers](gateway-follows-a-leftover-ledger.md)
- [A backend with only a gateway ignored revocations](gateway-only-backend-ignores-revocations.md)
- [A gateway's answer lets a backend keep a withdrawn token key for good](gateways-answer-ends-the-asking-for-token-keys.md)
- [A drain closed an HTTP/3 session a second after a GOAWAY that had not arrived](goaway-lost-in-a-short-outage.md)
- [After JetStream was switched off, one old ping was published every few seconds](gone-stream-repeats-a-stale-ping.md)
- [A gRPC call with binary metadata resets its connection to an `http://` service, with the other calls on it](grpc-binary-metadata-resets-the-channel.md)
- [Over HTTP/3, a service that wrote while it read lost the end of an acknowledged upload](h3-close-drops-acknowledged-upload.md)
- [A service that answered 202 and half-closed got only the start of the upload](half-close-after-202-cuts-upload.md)
- [A half-closed upload ignored its hold, and stopped its whole session](half-closed-upload-ignores-its-hold.md)
- [`homing check` or a new backend labelled a folder that was still being copied](half-copied-folder-gets-a-label.md)
- [A half-made copy of a bucket gave receipts until the next look](half-copy-takes-over-between-looks.md)
- [A half-done lift outlasted its backend](half-done-lift-outlasts-its-backend.md)
- [A lift that meets a restart of the ledger's second part stays half done](half-done-lift-refuses-photos-for-good.md)
- [A driver whose lift met an absent part of the ledger is admitted, and gets no receipts](half-lifted-driver-gets-no-receipts.md)
- [Half-open handshakes held 250 MiB on a worker that allows them 4](half-open-handshakes-escape-the-budget.md)
- [A header that was split across chunks forged a driver](header-split-across-chunks-forges-a-driver.md)
- [Sixty anonymous HTTP/3 sessions held 390 MiB on a budget of 32](headers-escape-memory-budget.md)
- [A backend that did not know the revocations confirmed pings, and a drain then dropped them](held-pings-die-in-a-drain.md)
- [A lift without `Homing-Sequence` undoes a later revocation if it is held up on its way](held-up-lift-undoes-a-revocation.md)
- [The histogram of handovers had no `+Inf` bucket](histogram-lacks-inf.md)
- [In an outage of the ledger, a backend that admits nobody gets its full share of new phones, and keeps them, while another serves](holding-backend-takes-new-phones-in-an-outage.md)
- [Photos that wait behind an unfinished one escape their driver's share of the store](hostile-items.md)
- [An HTTP/2 connection stays at a service's old address](http2-stays-at-the-old-service.md)
- [The HTTP/3 gateway resets targets that services take](http3-refuses-what-a-service-takes.md)
- [The HTTP/3 gateway refused some requests and responses that its manual did not list](http3-resets-ordinary-urls.md)
- [An update without a sequence that waited in a hung backend was shown after a newer one](hung-backend-shows-old-update-last.md)
- [A backend that hangs swallows its share of requests, and retries can fill NATS](hung-backend-swallows-requests.md)
- [A backend that had been held dead obeyed the requests that it had swallowed](hung-backend-undoes-revocation.md)
- [If the bridges' own name lists two and the first hangs, phones never try the second](hung-bridge-hides-the-next-address.md)
- [A hung read of the label let a wrong bucket go on](hung-label-read-lets-a-wrong-bucket-go-on.md)
- [Closed uploads to a hung service use up a session's streams, and then no photo, item or other service's stream can begin](hung-service-blocks-every-item.md)
- [Idle event streams were closed while memory was free](idle-event-streams-evicted.md)
- [A worker closed idle HTTP/3 sessions past about 11,000](idle-h3-sessions-are-evicted.md)
- [A listed balancer that did not run stood in for a backend beyond a cut](idle-listed-balancer-hides-a-backend.md)
- [A balancer takes the IDs of a backend beyond a cut for junk](ids-from-beyond-a-cut-are-dropped.md)
- [An impaired backend sends its phones away and gets them back](impaired-backend-churns-beside-a-cordoned-one.md)
- [An impaired backend sent its phones to one that refused them](impaired-backend-sends-phones-to-one-that-refuses.md)
- [An import as root locked the backends out of the folder](import-as-root-stops-the-store.md)
- [`import` brought back an erased photo's bytes](import-brings-back-erased-bytes.md)
- [`import` could not mend a photo of an earlier release](import-cannot-mend-a-migrated-photo.md)
- [Moving a store with `photos import` lifted every revocation, and left set-aside photos behind](import-drops-revocations.md)
- [`import` erased a photo that its source had mended](import-erases-a-photo-that-its-source-mended.md)
- [An import of the store's own folder said that every photo was already there](import-into-itself-succeeds.md)
- [A restore failed at `import` if the backup kept no empty directories](import-needs-incoming.md)
- [`import` and `recover` put a grown file in a sound photo's place](import-pads-a-sound-photo.md)
- [`import` sent a follower back to the first event](import-sends-a-follower-back.md)
- [A photo that was erased during a move was served again](import-serves-an-erased-photo.md)
- [`import` sets the true photo aside, after `recover` has given its receipt to half of it](import-sets-aside-what-recover-got-damaged.md)
- [A move kept a forgotten photo in place of its replacement](import-sets-the-receipts-photo-aside.md)
- [`import` skipped a shared folder's named items](import-skips-a-shared-folders-items.md)
- [`import` silently skips the items that a damaged ledger lacks](import-skips-what-a-damaged-ledger-lacks.md)
- [`photos import` and `list` left out what they could not stat, and exited with 0](import-skips-what-it-cannot-stat.md)
- [`import` trusted a ledger that had moved](import-trusts-a-ledger-that-has-moved.md)
- [An interrupted move could not be finished](interrupted-move-can-never-be-finished.md)
- [An unused IPv6 route takes out a spare whose IPv4 has no plain default route](ipv6-visitor-strands-a-healthy-spare.md)
- [An item lost its headers to `recover`](item-loses-its-headers-to-recover.md)
- [One driver makes a backend hold 1.9 GB, by beginning items that have many short headers](items-headers-take-gigabytes.md)
- [After an outage of a NATS cluster, the events that backends kept never reached JetStream](jetstream-misses-kept-events.md)
- [Junk that passed the search for an epoch gave made-up backends a vote](junk-gives-phantoms-a-vote.md)
- [After every disk is lost, made-up IDs use up the search for the epoch](junk-uses-up-the-epoch-search.md)
- [A good JWT is called invalid just after its key is published](just-published-key-is-called-invalid.md)
- [A colleague's JWT with no usable `sub` is not seen as another driver's, so his photos are stored as the folder's owner's](jwt-without-a-usable-subject.md)
- [The next driver inherited the last driver's session](kept-client-leaks-session.md)
- [A fleet that kept every disk counted as blank, and a lost backend's phones got no reset](kept-disks-count-as-blank.md)
- [While a region lacks NATS, no update is answered `kept`, though the ledger has it](kept-is-never-answered-while-a-region-lacks-nats.md)
- [The 16 MiB that a backend keeps held only 0.5 MB of small pings](kept-pings-are-a-thirtieth.md)
- [A kept update is passed after a restart of NATS](kept-update-is-passed-after-a-nats-restart.md)
- [A plain update that was `offline` can never be delivered, once a later update is kept](kept-update-swallows-an-offline-one.md)
- [`homing keys status` shows a replacement as finished while a node still accepts the retired secret](keys-status-hides-a-node-with-the-retired-secret.md)
- [`homing keys status` exits with 0 although a balancer did not answer it](keys-status-passes-a-silent-balancer.md)
- [A balancer that is killed within a second of a receipt forgets its step](killed-balancer-forgets-the-last-second.md)
- [A killed import left an erased photo's bytes](killed-import-leaves-an-erased-photos-bytes.md)
- [A quiet phone does not notice that its socket was killed](killed-quiet-socket-holds-an-update.md)
- [A killed socket is not replaced on the path that carries the session while a move is unanswered](killed-socket-of-old-path-not-replaced.md)
- [A killed socket sends its ID on another network](killed-socket-sends-its-id-on-another-network.md)
- [In Kotlin, `shutdown()` swallowed an update, and results that the app had were doubted](kotlin-guesses-at-dropped-results.md)
- [In Kotlin, a timeout around `read` silently cut bytes out of a stream](kotlin-read-timeout-drops-bytes.md)
- [A balancer that missed the new secret condemned the backends that retired the old one](lagging-balancer-condemns.md)
- [A large fleet is slow to refuse a JWT whose key it never had](large-fleet-is-slow-to-refuse-a-dead-jwt.md)
- [Large kept updates stop a backend's use of the ledger](large-kept-updates-stop-the-ledger.md)
- [One photo too large for `$TMPDIR` left every backend impaired](large-photo-impairs-backends.md)
- [A photo of 32 MB never fitted a store's link of 1 MB a second](large-photo-never-fits-the-timeout.md)
- [On a very slow link to NATS, one driver's large ping stops every driver's pings for as long as the link is slow](large-ping-on-a-slow-link-stops-all-events.md)
- [After the last driver's session is refused, the next driver's courier takes up no second session](last-drivers-refusal-stalls-the-next-in-a-drain.md)
- [In step 6 of the upgrade, the balancer that is still old says `ready`, and drops every new session for the whole drain](last-old-balancer-turns-new-phones-away.md)
- [Under a CPU quota, a full worker holds back answers for up to 5 s](late-answers-wait-for-credit.md)
- [One backend's stall makes every backend announce its arrivals again](late-backend-makes-all-announce-again.md)
- [After every disk is lost, a balancer that starts a moment late never looks for the epoch](late-balancer-skips-epoch-search.md)
- [A balancer that was told to drop reserved networks stayed isolated with its default route back](late-bogon-route-isolates-a-balancer.md)
- [A lost backend's phones get no reset if the nodes with disks start late](late-disk-draws-no-reset.md)
- [A path's first acknowledgement, if it was over 8 s late, counted as an endless round trip](late-first-answer-overflows.md)
- [After an overload, repeats recovered nothing and kept fresh pings late for minutes](late-resends-prolong-overload.md)
- [Peers that answer their Retries late keep honest phones waiting for a handshake](late-retries-keep-their-places.md)
- [A delivery's later item followed each of its photo's questions](later-item-follows-each-question.md)
- [A backend that was cut from NATS numbered updates below a dead backend's](lead-unheard-by-survivor.md)
- [A stream of the same name in another domain makes the phone discard a ping that the named stream would take](leafs-namesake-stream-discards-a-ping.md)
- [A backend with no lease escaped a revocation](leaseless-backend-escapes-a-revocation.md)
- [A backend with no lease was never announced gone](leaseless-backend-is-never-announced-gone.md)
- [Two errors of the ledger named no remedy](ledgers-errors-name-no-remedy.md)
- [The ledger's `password_file` is accepted though every user can read it](ledgers-password-file-may-be-open-to-all.md)
- [Left connections take their driver's places](left-connections-take-their-drivers-places.md)
- [A service's `Content-Length` trailer ended an HTTP/3 client's session](length-in-a-trailer-ends-a-session.md)
- [A lift never reached an absent part of the ledger](lift-never-reaches-an-absent-part.md)
- [Healthy balancers under a light load sometimes lose packets](light-load-loses-packets.md)
- [With the reverse-path filter on, a link's flap left a balancer ready with no default route](link-flap-clears-a-lost-route.md)
- [With no reverse-path filter, a balancer whose public link is down stays ready](local-client-hides-a-downed-link.md)
- [A search of the log for O'Brien found nothing](log-search-misses-obrien.md)
- [A lone balancer never reports the loss of its last backend](lone-balancer-never-reports-its-last-backend.md)
- [A lone server's drain waits its whole grace for a gateway's idle clients](lone-gateways-drain-waits-for-idle-clients.md)
- [Legal names were never stored on Garage, or blocked their delivery](long-names-never-stored-on-garage.md)
- [`retire-secret` waited for a lost balancer, and did not name the remedy](lost-balancer-holds-the-old-secret.md)
- [One lost echo stopped a backend's events for good](lost-echo-stops-events.md)
- [A handshake that had acknowledged bytes could be given up](lost-handshake-done-drops-acknowledged-stream.md)
- [After a silent network was lost, the one that was left got no search of its ports](lost-path-seeks-no-port.md)
- [While one JetStream stream is lost, a healthy one misses events when its leader changes](lost-stream-unguards-the-others.md)
- [An item of low priority passes queued photos](low-priority-item-passes-queued-photos.md)
- [Small messages of the lowest priority starve a stream of the highest](low-priority-messages-starve-high.md)
- [A healthy balancer stands aside for a peer with the same routes](management-route-makes-a-peer-seem-better.md)
- [The manual's backup of a folder's own ledger never ends while phones send](manuals-backup-of-a-busy-ledger-never-ends.md)
- [Quick moves onto working paths end the session with `OutOfIds`](many-moves-run-out-of-ids.md)
- [A driver's sessions multiply its ration of signatures](many-sessions-multiply-bad-renewals.md)
- [A marker passes a photo that never failed](marker-passes-a-photo-that-never-failed.md)
- [`buffered-photos-jam-a-slow-link` failed if its fleet was slow to start](marks-jam-the-narrow-links-imitation.md)
- [A photo that one import missed and the next mended outlives its deletion, and displaces its successor](mended-photo-outlives-its-deletion-in-a-move.md)
- [A mended photo stopped a folder's move](mended-photo-stops-a-move.md)
- [A backend heard nothing more after NATS had refused its subscriptions for a while](mended-right-leaves-a-backend-deaf.md)
- [Importing a backup to mend a move drops the move's kept updates](mending-a-move-drops-its-kept-updates.md)
- [An import that mended one photo revived forgotten ones](mending-import-revives-forgotten-photos.md)
- [MinIO hid photos whose names end in `__XLDIR__` from `photos list`](minio-hides-xldir-names.md)
- [Doubts that come and go hold up a close](missed-doubts-hold-up-a-close.md)
- [`homing status` failed for ten minutes after a drain that one balancer had missed](missed-goodbye-fails-status.md)
- [A balancer that missed a new secret and starts behind a cut is ready, and drops packets](missed-secret-behind-a-cut.md)
- [A balancer that missed a new secret is ready if the nodes that it hears hold the secret but do not use it](missed-secret-is-held-but-unused.md)
- [A folder that was away for a moment turned queued photos into lasting refusals](missing-folder-refuses-queued-photos.md)
- [In a fleet with backends of 0.2.0, one request to a `via` subject was shown twice](mixed-via-shows-twice.md)
- [A move dropped the receipt of a lost photo](move-drops-the-receipt-of-a-lost-photo.md)
- [A move dropped unpublished events](move-drops-unpublished-events.md)
- [A move that began from a backup lost an event's headers](move-from-a-backup-strips-an-events-headers.md)
- [A move into a ledger of two parts gives items two events](move-into-two-parts-doubles-events.md)
- [A move into two parts stopped the second's events](move-into-two-parts-stops-the-seconds-events.md)
- [A move between MinIO buckets lost the photos that MinIO does not list](move-loses-hidden-photos.md)
- [A move into a bucket dropped kept updates](move-to-a-bucket-drops-kept-updates.md)
- [With two regions, a move to a network whose DNS names the other region ends the session](move-to-a-network-of-another-region-ends-the-session.md)
- [A move onto a path of about 500 ms is sometimes late, with no loss](move-to-a-slow-path-is-late.md)
- [One move ends a living session if the new network's resolver names the other region](move-to-another-regions-resolver-ends-the-session.md)
- [A move to an IPv6-only interface misses P8, and takes 5.5 s to reach a bridge](move-to-nat64-waits-on-ipv4.md)
- [A move into PostgreSQL dropped kept updates](move-to-postgres-drops-kept-updates.md)
- [A move waits on the last network's address, though its lookup has named another](move-waits-on-the-last-networks-address.md)
- [A store that was copied to another kind of service could never be used](moved-bucket-is-never-usable.md)
- [In a move between buckets, a backend gave receipts before the last copy was done](moved-bucket-is-used-before-create.md)
- [A moved folder revived a forgotten photo](moved-folder-revives-a-forgotten-photo.md)
- [After a move, the new backends gave no receipt, even after `photos create`](moved-store-stays-unproven.md)
- [A session that has spent every ID on dead paths cannot make its next move](moves-after-the-last-id.md)
- [Each move puts a patient phone's dial off again](moves-put-a-dial-off-for-good.md)
- [A balancer that can receive from the fleet but not send to it stays ready](mute-balancer-stays-ready.md)
- [A download stalls for good on a path that drops full packets, beside a working standby](narrow-path-stalls-download.md)
- [An outage of NATS empties the backends that are not yet upgraded](nats-outage-empties-released-backends.md)
- [A NATS password reached the log, and files that anyone could read](nats-password-leaks.md)
- [A backend did not dial a living NATS server that had failed in an earlier outage](nats-redial-starves-a-living-server.md)
- [A backend whose NATS server was cut from the cluster stayed ready, and never learnt of revocations](nats-server-cut-from-its-cluster.md)
- [A backend with direct return that had served only a near client missed the loss of its default route](near-client-hides-a-backends-lost-route.md)
- [One client on its IPv6 subnet makes a balancer with no way out ready again](nearby-ipv6-client-ends-a-loss.md)
- [A backend that started on a server without JetStream kept nothing for a stream that was away](new-backend-on-a-plain-server-loses-pings.md)
- [A backend that started while a stream was away gave it new pings before the missed ones](new-backend-puts-pings-out-of-order.md)
- [A new backend kept events from a stream in another account](new-backend-starves-another-accounts-stream.md)
- [A fleet that starts again without a balancer, and with new backends, has no majority](new-backends-get-no-majority.md)
- [Balancers that returned at new addresses gave no verdict and rotated no key](new-balancer-addresses-never-whole.md)
- [A balancer that starts while a backend's firewall rejects gets that backend declared dead](new-balancer-condemns-a-rejecting-backend.md)
- [Behind a newer balancer, a backend of the build before gave no receipt](new-field-voids-a-heartbeats-tail.md)
- [Nodes with empty disks take themselves for a new fleet, and a ready balancer drops valid IDs](new-fleet-drops-valid-ids.md)
- [A stream missed events when NATS's new leader listed no streams](new-leader-lists-no-stream.md)
- [A new NATS cluster got no stream](new-nats-cluster-gets-no-stream.md)
- [A backend that was added during a cut hid the one beyond it](new-node-hides-a-cut-off-backend.md)
- [A new part was called invalid during a split](new-part-is-called-invalid-during-a-split.md)
- [On Garage, each new photo fetched a list of up to 1,000 of its driver's keys](new-photo-lists-a-thousand-keys.md)
- [A restarted balancer found a majority by an old count of the fleet, and ended living sessions](newcomer-counts-new-backends.md)
- [While the store was down, a new backend on an old copy gave receipts](newcomer-on-copy-while-others-ail.md)
- [With clocks 20 ms apart, the newest update was dropped as `superseded`](newer-update-superseded.md)
- [The next driver's courier has no session while the last driver's closed one owes bytes](next-driver-waits-for-the-last-ones-upload.md)
- [A backend with no `[dispatch]` table admitted revoked drivers](no-dispatch-ignores-revocations.md)
- [Having no route cost an ID, so ten Wi-Fi drops in a dead zone ended a session](no-route-burns-ids.md)
- [`homing connect --no-standby` cannot reach a proxy on its first link](no-standby-bars-a-proxy-on-the-first-link.md)
- [`homing connect --no-standby` bars a sound Wi-Fi for a link that has only a link-local address](no-standby-bars-the-only-link-with-an-address.md)
- [A node stayed ready after a lasting task had panicked](node-stays-ready-after-a-panic.md)
- [A service's odd `Content-Length` made a client end its session](odd-content-length-closes-session.md)
- [On Garage, one odd key among a driver's photos stopped that driver's new photos](odd-key-stops-a-drivers-photos.md)
- [A response with over 100 headers gave 502 and ran its request twice](odd-responses.md)
- [A driver who was moving could be called `offline`](offline-during-a-move.md)
- [While a backend of release 0.2 runs, a revocation can be `superseded` by an earlier lift](old-backend-restamps-a-revocation.md)
- [During an upgrade, a balancer that heard all but one node had no majority](old-backends-count-twice.md)
- [While backends of release 0.2 remain, three of five that lose NATS may keep their phones](old-backends-keep-phones-without-nats.md)
- [Sequences that a backend of release 0.2 had picked turned off renumbering](old-backends-picks-count-as-own.md)
- [Behind balancers of release 0.2, backends moved to a new secret too early](old-balancer-moves-new-workers.md)
- [Behind balancers of 0.1, `offline` and `revoked` were false](old-balancers-false-offline.md)
- [With one listed balancer down, returning phones' old IDs cost every balancer its majority](old-ids-cost-the-majority.md)
- [After a site lost IPv6, a balancer that lost IPv4 too kept its phones](old-ipv6-loss-hides-a-lost-route.md)
- [An update showed twice when the app replaced its client](old-reader-shows-update-twice.md)
- [Pings are called saved by a stream that loses them](old-replicated-stream-is-called-saved.md)
- [A running fleet accepted an old copy of its store for good](old-store-under-running-fleet.md)
- [A balancer with an empty disk trusted itself beside a backend with a state file of release 0.2](old-workers-disk-lifts-the-blank-mark.md)
- [A zone that started behind a cut trusted its old count after 12 s, and ended living sessions](old-zone-late-phones.md)
- [After a backend's pause of 3 s, open connections no longer go to TCP on a narrow, policed or cutting network](older-session-never-takes-a-bridge.md)
- [An older session's messages keep a newer one's transfer behind a policer](older-sessions-messages-hide-a-policer.md)
- [A valid JWT under a published key is refused as invalid if any token named its `kid` before it was published, and the app stays logged out](once-absent-key-is-called-invalid.md)
- [One address makes a backend `full` for all the others](one-address-sends-the-others-to-a-cordoned-backend.md)
- [One client that fetched 100 files at once lost its session](one-client-evicted-for-downloads.md)
- [One driver can fill the store, which stops every driver's receipts](one-driver-fills-the-store.md)
- [One driver's large photos held another's for 28 s](one-driver-takes-all-sending-memory.md)
- [One driver's phones hold up each other's pings](one-drivers-phones-hold-each-other-up.md)
- [One driver's idle streams take all of a backend's descriptors, so other drivers' photos and streams fail, and `/live` hangs](one-drivers-streams-use-up-descriptors.md)
- [One empty answer about pings or photos made a new backend forget them](one-empty-answer-spares-a-kept-kind.md)
- [One backend whose clock is ahead stays `ready`, tells phones that valid tokens have expired, and those phones never try another backend](one-fast-clock-logs-drivers-out.md)
- [A gateway's only session was closed for memory](one-gateway-session-is-evicted.md)
- [One lost request to a bucket held every receipt of its backend for 30 s](one-lost-request-holds-every-receipt.md)
- [One reader can never confirm a refusal](one-reader-can-never-confirm-a-refusal.md)
- [One reader confirms another's outcome](one-reader-confirms-anothers-outcome.md)
- [One restarted balancer hid the step that the others remembered](one-restarted-balancer-hides-the-store.md)
- [A cut of one worker's flow is never relayed](one-workers-cut-is-never-relayed.md)
- [A backend dropped pages of `homing.online` when the answers added up to 16 MiB](online-pages-dropped.md)
- [When only one of three backends had NATS, the other two kept their phones](only-backend-with-nats-gets-no-phones.md)
- [A backend that returned from a pause or a cut went on serving a revoked driver's open session](open-session-outlives-revocation.md)
- [An `openStream()` that waited for a stream stayed with the draining session, and failed with it](open-stream-waits-on-a-draining-session.md)
- [A restart with the store's path spelt another way accepted an old store](other-spelling-forgets-the-store.md)
- [Another stream's answer settled the pings of a stream that was away](other-stream-answers-for-a-lost-one.md)
- [An outage of the ledger holds a backend that serves only a gateway](outage-holds-a-gateway-only-backend.md)
- [After a long outage, a session sends one packet every 2 s for minutes](outage-leaves-a-crawl.md)
- [A store in a lower layer of overlayfs was refused from its first photo](overlay-store-is-refused.md)
- [One item whose event is over its stream's `max_msg_size` stops its driver's photo events, and in the end everyone's](oversized-event-stops-every-drivers-events.md)
- [A driver's own renewed JWT is called a stranger's](own-renewed-jwt-is-called-a-strangers.md)
- [Five unread downloads stop every other stream of a client that accepts few streams](own-unread-streams-block-others.md)
- [Padded challenges filled slow links, and cost an idle phone 100 MB a day](padded-challenges-flood-slow-links.md)
- [A balancer that is cut off with a backend stays ready, if the cut comes in two steps or no phone moves](partition-signal-missed.md)
- [With the reverse-path filter on, a balancer missed the loss of its route to phones](path-filter-hides-a-lost-route.md)
- [A paused backend held up every receipt of a folder that has its own ledger](paused-backend-locks-a-folders-ledger.md)
- [Paused downloads shut every new client out of a gateway's worker](paused-downloads-shut-out-every-client.md)
- [A service that pauses loses whole uploads](paused-service-loses-whole-uploads.md)
- [A balancer dropped the IDs of a paused backend that had lost the epoch](paused-workers-epoch-is-forgotten.md)
- [A phone returns to a Wi-Fi on one answer that took 3.5 s, and an update is then over 4 s late beside a sound standby](phone-returns-to-a-wifi-that-is-seconds-late.md)
- [The phones' test waited for a move that had already happened](phone-test-misses-an-early-move.md)
- [`homing photos` printed none of its warnings](photo-commands-print-no-warning.md)
- [A photo's event has no `lease`, which the manual says that it has](photo-event-lacks-its-lease.md)
- [A photo that is past its quota does not wait on the phone, and is sent whole at every try](photo-past-its-quota-is-sent-again-and-again.md)
- [A photo pauses for too long after a move to a long path](photo-pauses-after-a-move.md)
- [A photo that fits the quota is refused again and again, because the pieces of its own interrupted upload are counted too](photo-within-quota-is-refused-for-its-own-pieces.md)
- [The audit's photos outrun Garage on a busy machine](photos-outrun-a-busy-garage.md)
- [Photos past the quota hold up a small item](photos-past-the-quota-hold-up-a-small-item.md)
- [A history of picked sequences let a stray update overtake a sender's own](picked-history-overtakes-own-sequences.md)
- [The pieces of an interrupted upload stay after its item has a receipt, and the item is still listed as unfinished](pieces-outlive-their-items-receipt.md)
- [A ping over NATS's `max_payload` was lost uncounted, and held up a JetStream stream](ping-over-nats-payload-is-lost.md)
- [A CSV with no request line in it is refused, in all three versions of HTTP](plain-table-is-refused-as-a-request.md)
- [Behind a narrow policer, a sender never slows to the link's rate](policed-upload-wastes-most-bytes.md)
- [A pooler in transaction mode was accepted](pooler-in-transaction-mode-is-accepted.md)
- [A captive portal's DNS answer replaces the fleet's address on the working network, so `homing connect` opens no more sessions](portals-answer-replaces-a-working-address.md)
- [Presence calls a living app dead](presence-calls-a-living-app-dead.md)
- [Presence gives a dead session while NATS is cut](presence-gives-a-dead-session-while-nats-is-cut.md)
- [Presence is unknown beside a backend of the last release](presence-is-unknown-beside-a-released-backend.md)
- [A client forged vouched headers by spelling them with a dot](punctuation-forges-vouched-headers.md)
- [A quiet phone on TCP tries UDP every 20 s, where the manual says 16](quiet-phone-retries-udp-late.md)
- [A quoted `nbf` was ignored](quoted-nbf-is-ignored.md)
- [An attacker who races a stock client's packets keeps its replies on a failed balancer](raced-replies-stay-on-a-failed-balancer.md)
- [A backend whose subscriptions NATS refused for `max_subs` takes no updates after the limit is raised, while it says that it is ready and connected](raised-subscription-limit-leaves-a-backend-deaf.md)
- [A read-only ledger with no log could not be opened](read-only-ledger-with-no-log-cannot-be-opened.md)
- [An update without a sequence was answered `read` and never shown](read-but-never-shown.md)
- [An update was answered `read` though the app was killed before it saw it](read-but-the-app-was-killed.md)
- [A stored photo on a read-only mount got no second receipt](read-only-photo-gets-no-second-receipt.md)
- [An update that `recv` handed over was `read` while the app was still inside that call](read-while-the-app-stalls.md)
- [A rolling restart carried an unusable store through the fleet](ready-gate-passes-an-unusable-store.md)
- [A soft move whose new path rebinds takes a round trip too long](rebinding-in-a-soft-move-is-late.md)
- [A phone that waited for a receipt noticed its backend's death only after 20 s](receipt-wait-misses-a-death.md)
- [The check of P4 blamed a sound balancer for a reply that another had lost](p4-blames-a-sound-balancer.md)
- [Receipts skipped a newly named standby](receipts-skip-a-newly-named-standby.md)
- [On a full folder, `recover` needs `delete`, and `delete` needs `recover`](recover-and-delete-wait-for-each-other-on-a-full-folder.md)
- [`recover` deleted a second backup of a folder's own ledger](recover-deletes-a-later-backup-of-its-own-ledger.md)
- [`recover` deletes a restored SQLite ledger without reading it](recover-deletes-a-restored-own-ledger.md)
- [`recover` gave no events from a plain copy](recover-from-a-plain-copy-gives-no-events.md)
- [`recover` hid what a lost ledger had held](recover-from-an-empty-database-hides-its-losses.md)
- [`recover` misdated a restored part](recover-misdates-a-restored-part.md)
- [`recover` fails in a wrong bucket, but opens the ledger first](recover-opens-the-ledger-on-a-wrong-bucket.md)
- [`recover` preferred a damaged copy](recover-prefers-a-damaged-copy.md)
- [`recover` refused a backup from before the last release's move](recover-refuses-a-backup-from-before-an-old-move.md)
- [`recover` refused a backup from before a move](recover-refuses-a-backup-from-before-the-move.md)
- [`recover` gives a resent item the headers of the one that was erased](recover-revives-a-forgotten-items-headers.md)
- [`recover` took the headers off an item's event](recover-strips-an-events-headers.md)
- [When a split's new part is lost, `recover` destroys the small items that the first part still has](recover-strips-the-sound-parts-events.md)
- [`recover` took an empty mount point for the store](recover-takes-an-empty-mount-point.md)
- [`recover` joins a fleet's ledger to another store's folder, if the fleet once imported that folder](recover-takes-an-imported-folder.md)
- [After `recover` from a store's backup, backends call the recovered store a copy, and give no receipts](recovered-store-is-called-a-copy.md)
- [A resent photo was lost, or lost its key, in a restore](redated-receipts.md)
- [A maintenance page in front of the bucket gave false conflicts and false receipts](redirect-gives-false-conflict.md)
- [A refusal is skipped behind a held stream](refusal-is-skipped-behind-a-held-stream.md)
- [A refused clone took over at a restart](refused-clone-takes-over-at-a-restart.md)
- [A driver's own refused JWT stops the queue](refused-jwt-stops-a-released-folders-queue.md)
- [A photo that a restored ledger had refused got the receipt in `recover`](refused-photo-wins-a-recovery.md)
- [A good renewed certificate is never loaded if a SIGHUP is refused, for any other cause, within 10 s of its installation](refused-reload-loses-a-renewal.md)
- [A refused reload still chose the backend's store](refused-reload-pins-its-store.md)
- [A service's 413 became a reset or a 502](refused-upload-loses-response.md)
- [A refused second session hangs a shutdown](refused-witness-hangs-shutdown.md)
- [A balancer that reaches the backends only by a relay stays ready, and loses every new session](relay-drops-handshakes.md)
- [With different public addresses, replies to a mute balancer's phones are lost after another restarts](relay-forgets-whose-address.md)
- [Relayed sessions were answered from another balancer's public address](relay-replies-wrong-address.md)
- [An app of the last release shows a replaced route](released-app-shows-a-replaced-route.md)
- [A released `Courier` stays connected, and keeps its folder, while one of its sockets is held](released-courier-lives-on-in-its-socket.md)
- [A reload accepted a missing key file](reload-accepts-a-missing-key-file.md)
- [A reload kept a withdrawn JWT key](reload-keeps-a-withdrawn-jwt-key.md)
- [After a reload with a new signing key, an open stream's new requests still have the old key's signature](reload-leaves-open-streams-on-the-old-key.md)
- [A reload missed connected clients of a gateway](reload-misses-connected-gateway-clients.md)
- [A reload put tunnels beyond revocation](reload-puts-tunnels-beyond-revocation.md)
- [SIGHUP divided a backend's limits by threads that did not run](reload-shrinks-limits-by-threads.md)
- [SIGHUP took a certificate that was not yet valid](reload-takes-a-certificate-not-yet-valid.md)
- [Removing `[dispatch]` turned the courier off at SIGHUP](reload-turns-the-courier-off.md)
- [Each reload gives a service another 128 MiB of sockets](reload-widens-a-service-again.md)
- [The uploads of closed sessions deadlock a healthy service](remains-deadlock-a-service.md)
- [A clone that replaced a running backend's folder still takes over when the good backend restarts](remounted-clone-takes-over-at-a-restart.md)
- [A session outlived the removal of its token's key](removed-token-key-keeps-sessions.md)
- [A renewed chain lost its intermediate in silence, and no phone could open a session](renewal-drops-the-intermediate.md)
- [A certificate's renewal reloads every other key file, and is lost if one of them is wrong](renewal-loads-an-unsignalled-token-key.md)
- [`homing check` and SIGHUP take a chain that does not chain, or that drops the server's name](renewal-takes-a-broken-chain.md)
- [A JWT under a new key that `set_token` gives in good time is ignored, so the session and its streams end when the old one expires](renewal-under-a-new-key-is-lost.md)
- [A renewed `.creds` file is never read, so backends lose NATS when the old JWT expires, while `homing check` passes](renewed-nats-credentials-are-never-read.md)
- [One update without a sequence made a dispatcher's own sequences `superseded`](renumbering-supersedes-own-sequences.md)
- [A stored photo was called `Malformed` after its folder was opened again](reopen-refuses-stored-photo.md)
- [A photo that the bucket's disk has damaged is not mended by a repeat, which is refused without end and leaves another copy each time](repeat-cannot-mend-a-rotten-photo.md)
- [A repeat in a wrong bucket hid a stored photo](repeat-in-a-wrong-bucket-hides-a-stored-photo.md)
- [The manual's repeated deletion erased too much](repeated-deletion-by-age-erases-every-photo.md)
- [A repeated deletion erased a photo that was sent again](repeated-deletion-erases-a-resent-photo.md)
- [A repeated header fails the signature at a WSGI service](repeated-header-fails-the-signature.md)
- [A repeated import called a photo present that a power cut then removed](repeated-import-is-not-durable.md)
- [A repeated `import` makes a delivery undecided again](repeated-import-undoes-the-operators-choice.md)
- [A repeated revocation was dropped in an outage](repeated-revocation-is-dropped-in-an-outage.md)
- [A backend that had drained and been replaced counted as silent, and blocked verdicts](replaced-backend-counts-as-silent.md)
- [Balancers that were replaced while another was lost counted as silent](replaced-balancers-count-as-silent.md)
- [Replacing a lost half of the fleet no longer brought verdicts back](replaced-half.md)
- [A backend with an empty state directory gives no receipt while a lost machine is silent and no other is proven](replaced-machines-need-an-operator.md)
- [A replaced route is shown after its replacement, if the app was killed while it showed that](replaced-route-follows-its-unconfirmed-replacement.md)
- [A replaced route is kept again](replaced-update-is-kept-again.md)
- [A photo that was sent again during its first write was uploaded up to 20 times](resent-photo-duels-with-itself.md)
- [`recover` deleted a resent photo that the restored ledger had as erased](resent-photo-is-cleared-behind-an-erased-row.md)
- [A resent photo was lost if the store's backup had kept the forgotten one](resent-photo-is-cleared-beside-its-first-write.md)
- [After a restore of both store and ledger, the manual's steps still erase a photo that was sent again](resent-photo-is-erased-after-a-whole-restore.md)
- [A drain during a NATS outage lost other drivers' confirmed pings](resent-pings-push-out-others.md)
- [A forwarded connection was never reset while its service was not reading](reset-never-reaches-service.md)
- [A rolling restart carried a wrong NATS password through the whole fleet](restart-gate-passes-a-wrong-nats-password.md)
- [A backend that restarted used the old secret, which a balancer without heartbeats had dropped](restart-goes-back-to-a-retired-secret.md)
- [A restart of every balancer just after `homing forget-absent` undoes it](restart-just-after-forget-absent.md)
- [Restarting one backend let another's fast clock log its drivers out](restart-lets-a-fast-clock-log-drivers-out.md)
- [A balancer that was restarting during `homing forget-absent` never got a majority](restart-undoes-forget-absent.md)
- [A backend without dispatch said ready and held its phones for 29 s](restarted-backend-draws-phones-and-holds-them.md)
- [A cut-off zone served a revoked driver if its balancer restarted](restarted-balancer-speaks-for-a-cut-off-zone.md)
- [Balancers stood aside for a restarted one that lacked the same route](restarted-balancer-takes-all-traffic.md)
- [After the balancers restarted, `offline` and `revoked` left out a backend that was briefly cut off](restarted-balancers-false-offline.md)
- [After a rollback and a restore, the next upgrade refuses the right store](restore-after-rollback-is-refused-at-upgrade.md)
- [After a restore, a revocation silently ended at the next full restart](restore-forgets-revocations-later.md)
- [A backend that runs through `pg_restore` can panic, and then stays ready but never publishes a photo's event again](restore-from-a-dump-panics-running-backends.md)
- [An idle backend logged too early an end for the interval that a restore lost](restore-gives-wrong-times.md)
- [A restore went unseen by backends that had lost nothing of their own](restore-goes-unseen-by-backends-with-new-disks.md)
- [The manual's restore accepted the copy before it imported the damaged store](restore-imports-too-late.md)
- [A restore lost the receipt of a photo that had replaced another](restore-loses-a-replaced-photos-receipt.md)
- [Backends gave receipts from a bucket that was still being restored](restore-under-way-gives-receipts.md)
- [A restore into a new folder gave receipts before its photos came, if it got the old inode number](restored-folder-accepts-itself.md)
- [A restored store keeps erased bytes, some beyond any `delete`](restored-store-keeps-erased-bytes.md)
- [A resumed item is passed by the next](resumed-item-is-passed.md)
- [A ticket kept a client certificate alive after its issuer had expired](resumption-ignores-issuers.md)
- [After a store outage, a retaken photo was stored in place of the first](retake-overtakes-first-photo.md)
- [`retire-secret` succeeded while a paused backend needed the old secret](retire-forgets-paused-backend.md)
- [`retire-secret` succeeded while a backend that its balancer did not hear still needed the old secret](retire-misses-a-backend.md)
- [A node that held only a retired secret refused the current one on SIGHUP](retired-node-refuses-the-current-secret.md)
- [Each retry at a nearly full bucket left a copy of the photo](retries-fill-a-bucket-with-claims.md)
- [A retry with a picked sequence turned off renumbering for 16 s](retry-turns-off-renumbering.md)
- [An update that is kept for an hour expires in seconds](retry-with-a-longer-keep-expires-early.md)
- [A retry that adds `Homing-Keep` is shown twice](retry-with-keep-is-shown-twice.md)
- [A backend that returned from a cut served a driver who had been revoked meanwhile](returning-backend-admits-revoked.md)
- [A backend that returned with its disk stood in for one beyond a cut, and half of the fleet gave verdicts](returning-backend-stands-in.md)
- [A backend that was down during a restore stopped the fleet when it returned](returning-backend-stops-a-restored-fleet.md)
- [A balancer that returns from a cut can be ready before it learns that it lacks the secret](returning-balancer-is-ready-too-soon.md)
- [Backends that return beside the smaller side of a cut lose their sessions](returning-nodes-are-outvoted.md)
- [Phones that return together from an outage are closed for memory, and their photos restart](returning-phones-are-evicted.md)
- [Withdrawn token keys can keep every backend out of service](reverted-token-key-keeps-a-sound-backend-out.md)
- [A backend that had just started answered `revoked` for a revocation that lost to an older lift](revoked-but-not-in-force.md)
- [A revoked certificate was still passed to services](revoked-certificate-is-still-vouched-for.md)
- [After `revoked`, the HTTP/3 gateway still delivers the driver's upload, under its certificate](revoked-drivers-http3-upload-goes-on.md)
- [A revoked driver's requests went on](revoked-drivers-requests-go-on.md)
- [After one of two machines was lost, a restarted backend never gave a receipt](right-store-doubted-for-good.md)
- [A second photo took a delivery in a bucket that was being restored](rival-slips-into-restored-bucket.md)
- [Balancers that were replaced in quick turn left the fleet with no majority](rolling-replacement-inflates-the-count.md)
- [One unreadable piece keeps a slow photo from its receipt, though the phone has the whole photo and the store takes writes](rotten-piece-holds-its-photo-for-good.md)
- [A saved piece lets a later item pass](saved-piece-lets-a-later-item-pass.md)
- [The simulator excused a missing close after a scale-down more widely than the promises do](scale-down-excuse-too-wide.md)
- [A fleet that is stopped and started with half of its nodes or fewer gives no verdict on silence](scaled-down-fleet-never-judges.md)
- [A second `Homing-Drivers` header is dropped](second-drivers-header-is-dropped.md)
- [A second import never brought the headers](second-import-never-brings-the-headers.md)
- [A migrated photo that one import missed is set aside by the next, though the folder has it whole again](second-import-sets-a-migrated-photo-aside.md)
- [After MinIO gained a pool, a sixth of raced deliveries got two receipts](second-minio-pool-gives-two-receipts.md)
- [A second `recover` dated the ledger too late](second-recover-dates-the-ledger-too-late.md)
- [A second `recover` gave a receipt to an old orphan](second-recover-gives-a-receipt-to-an-old-orphan.md)
- [With two sessions, updates went to the old phone for good, or were refused](second-session.md)
- [A second try of a move revived an update that was read](second-try-of-a-move-revives-a-read-update.md)
- [One backend's restart between the last two steps of a change of secret made every balancer unready](secret-change-outage.md)
- [A worker went back to the old secret when it restarted, or learnt of a balancer that had not answered](secret-comes-back.md)
- [After a change of secret, a dead backend's quiet phones got no reset](secret-dead-backend.md)
- [A balancer that came back with the old file moved every worker back, and the last step then stopped the fleet](secret-step-4-stops-every-balancer.md)
- [A self-signed ledger is refused, with a remedy that is already followed](self-signed-ledger-gets-a-remedy-that-is-already-followed.md)
- [A service that stopped keeping to create-if-absent got false receipts for five minutes](service-begins-to-overwrite.md)
- [An upload to a service starves a photo](service-upload-starves-a-photo.md)
- [A session on a short path crawled for half a minute after a full worker had drained](session-crawls-after-a-full-worker-drains.md)
- [A session that began in a tie of clocks outlived its token](session-from-a-tie-of-clocks-outlives-its-token.md)
- [A session that has outlived its successor never takes a bridge](session-never-takes-a-bridge-after-a-pause.md)
- [A session that opens just after a long cut is reset](session-opened-after-a-cut-is-reset.md)
- [If the name lists two regions, a session whose UDP is blocked goes to the other region's bridge, and ends](session-takes-the-other-regions-bridge.md)
- [`homing sessions` says that a served driver has no session, and `homing status` passes with a zone missing](sessions-misses-a-cut-off-zone.md)
- [`homing sessions` misses a relayed backend](sessions-misses-a-relayed-backend.md)
- [In an upgrade from c18dcb62, `homing sessions` misses the old backends and exits with 0](sessions-misses-the-old-backends-in-an-upgrade.md)
- [A `--set` before a subcommand was dropped, so an import went to the wrong store](set-before-subcommand-is-dropped.md)
- [With `balancer.shared`, a restarted balancer takes all the traffic](shared-restart-takes-all.md)
- [Photos queued before a driver's first session were stored as the next driver's](shift-change-takes-photos.md)
- [After a balancer's drain of under a second, its successor at a new address rotated no key](short-drain-leaves-its-name.md)
- [A pause of 7.5 s early in an outage of the ledger holds a backend's sessions for the whole outage, and they are never moved](short-pause-holds-a-backend-for-a-whole-outage.md)
- [A client whom a reload shut out still opened tunnels](shut-out-client-still-opens-tunnels.md)
- [Kotlin's `shutdown()` hung, or left the folder locked](shutdown-depends-on-readers.md)
- [A balancer whose packets reach no worker stays ready on their signs of life](signs-of-life-hide-a-one-way-cut.md)
- [If a ledger's host name has several addresses and the first falls silent, backends never try the others](silent-address-hides-the-new-primary.md)
- [A client that never sends STREAMS_BLOCKED waits below the limit on streams](silent-client-gets-no-stream.md)
- [A silent home outlasts each try for a bridge](silent-home-outlasts-each-try-for-a-bridge.md)
- [While the resolver is silent about one service's name, drivers cannot reach other services that have names](silent-name-blocks-other-services.md)
- [Silent phones delay an update's answer](silent-phones-delay-an-answer.md)
- [After a SIGHUP during an outage of DNS, a node ignores SIGTERM for 10 s for each name in `fleet.balancers`](silent-resolver-holds-up-a-stop.md)
- [`photos list --since` ignored a time's offset](since-ignores-the-offset.md)
- [`photos list --since` missed a photo whose receipt came late](since-misses-a-late-receipt.md)
- [After a sloppy answer, the request behind the next body is dropped](sloppy-answer-drops-a-later-request.md)
- [A backend behind a queue of over 3 s is reset as silent while the balancer is passing on its answers](slow-backend-is-reset-while-it-serves.md)
- [While a balancer has turned slow, a move sometimes takes two seconds](slow-balancer-makes-moves-late.md)
- [On an IPv6-only network whose DNS64 answers AAAA over 50 ms after A, the client never connects](slow-dns64-keeps-a-phone-off-nat64.md)
- [A slow failover shuffles the queue](slow-failover-shuffles-the-queue.md)
- [Slow fetches of the keys outlasted a dead JWT's visit](slow-fetches-outlast-a-dead-jwts-visit.md)
- [With no NATS, a slow ledger holds sessions that a dead one does not](slow-ledger-holds-sessions.md)
- [A lapsed backend served a revoked driver beside a slow ledger, or in a later outage](slow-ledger-lets-a-lapsed-backend-serve.md)
- [With a slow ledger, no update is answered `kept`](slow-ledger-never-answers-kept.md)
- [A backend on a slow link to NATS sent the same batch of pings for ever](slow-link-repeats-one-batch.md)
- [In a rush over slow paths, phones connect many times more slowly than with release 0.2](slow-rush-never-connects.md)
- [A reload stopped receipts behind a slow standby](slow-standby-is-never-connected-to.md)
- [A slow standby path takes over just before a slower new path answers](slow-standby-overtakes-a-slow-path.md)
- [A store that answered every request slowly was called stalled, and its first receipt came late](slow-store-delays-the-proof.md)
- [A slow store was given a quarter of the photos that it could take](slow-store-takes-few-photos.md)
- [A small marker passes a `Low` video](small-marker-passes-a-low-video.md)
- [A balancer that restarted on the small side of a partition ended the large side's sessions](small-side-restart-resets.md)
- [In mid-upload, `switch_to` leaves a working path for one that cannot carry 1,200 bytes](soft-move-onto-a-narrow-path.md)
- [With a standby, 13 dead paths ended a session](soft-moves-cost-two-ids.md)
- [Over 20 moves in one silence end a session that still has its first path](soft-moves-end-a-session-that-has-its-path.md)
- [A healthy balancer that routed by source said that it could not reply](source-routed-balancer-seems-no-better.md)
- [A deletion that frees nothing spends the ballast, and `delete` then never works on the full folder](spent-ballast-leaves-a-folder-full-for-good.md)
- [A silent session with no ID left was never closed](spent-session-is-never-closed.md)
- [A split from a lagging copy went unseen](split-from-a-lagging-copy-goes-unseen.md)
- [While NATS is split, no update is answered `kept`](split-nats-never-answers-kept.md)
- [A split put a driver's events out of order](split-saves-a-drivers-events-out-of-order.md)
- [With no NATS, the first restart of a ledger's split stops every other backend's sessions](split-stops-the-backends-that-wait.md)
- [A split stripped events of their bodies](split-strips-events-of-their-bodies.md)
- [A verdict on a renewal broke its session if it came in two packets](split-verdict-breaks-a-session.md)
- [A write error in `$TMPDIR` gave a receipt for a photo with 2 MB of zeros](spool-error-gives-receipt-for-zeros.md)
- [A backend that missed an acceptance applied it to a later restore](stale-accepted-mark-accepts-a-later-copy.md)
- [In an upgrade, a stale snapshot is still taken for the store if the latest events are all small items](stale-clone-passes-behind-small-items.md)
- [After a power cut, backends with empty disks were counted twice, and no verdict came](stale-count-doubles.md)
- [A backend that woke from a hang applied an old lift over a later revocation](stale-lift.md)
- [When UDP fails in mid-session, a slow or unreachable proxy keeps the session off the bridge for up to two minutes](stale-proxy-keeps-a-session-off-the-bridge.md)
- [After a secret is retired, a running backend accepts the first stage's file, goes back to the retired secret, and loses every session while it says `ready`](stale-secret-file-cuts-a-backend-off.md)
- [A response that stalled after its head never ended](stalled-response-hangs.md)
- [Requests to a service that has stopped reading pile up in the backend's sockets, far past its memory budget](stalled-service-fills-the-kernel.md)
- [A gateway's stalled service stops drivers](stalled-service-stops-drivers.md)
- [Acknowledgements that came by the standby hid a dead downlink](standby-acks-hide-a-deaf-path.md)
- [Quick soft moves with a standby stalled a session, and about 20 ended it](standby-forgets-an-overtaken-move.md)
- [After a stall, a standby keeps probing the other region, so an update takes 10 s when Wi-Fi dies](standby-is-left-pointing-at-the-other-region.md)
- [A standby kept a port that led to a failed balancer, just when it was needed](standby-keeps-a-failed-port.md)
- [A session with no ID left ended, though it still had its standby path](standby-session-ends-out-of-ids.md)
- [A standby overtook a new TCP connection, which then had to prove its width](standby-overtakes-a-new-tcp-connection.md)
- [A standby path never leaves the first address that it tried](standby-stays-on-a-dead-address.md)
- [A standby without fsync was accepted](standby-without-fsync-is-accepted.md)
- [After a rolling restart, `homing status` hid a lost balancer that was not listed](status-hides-a-lost-balancer.md)
- [Steady revocations were answered `unknown` beside a gateway and a lapsed backend](steady-revocations-are-never-confirmed.md)
- [A full gateway resets streams that are read slowly](steady-slow-readers-are-reset.md)
- [An upload that had long stood still made a short drain last 10 s](still-photo-prolongs-a-short-drain.md)
- [A backend that alone lost the store or NATS never sent a stock client away](stock-phone-stranded.md)
- [A stopping backend idled through its drain, and then dropped events that had waited for a stream](stop-drops-a-large-held-backlog.md)
- [A planned stop while NATS was away dropped every kept event in silence](stop-drops-kept-events.md)
- [After an outage of NATS, a restarted app's ping passes those that a stopping backend holds](stopped-backends-pings-are-not-waited-for.md)
- [A store stayed full until 512 KiB were free for each backend](store-stays-full.md)
- [If the store's clock was slow, a repeated deletion erased a later photo](stores-slow-clock-erases-a-resent-photo.md)
- [One IPv6 datagram takes a healthy IPv4 balancer out of service](stray-ipv6-packet-isolates-a-balancer.md)
- [On a MinIO labelled for claims, a stray read overwrote a photo whose delivery ID ends in `__XLDIR__`](stray-read-overwrites-a-hidden-photo.md)
- [On Garage, one read that reached another bucket overwrote a confirmed photo](stray-read-overwrites-a-photo.md)
- [`open_bi` waits for good with only 90 of 100 streams open](stream-credit-withheld.md)
- [A planned change of a stream's leader put old pings after newer ones](stream-gets-pings-out-of-order.md)
- [A JetStream stream that is away still misses some events](stream-misses-events.md)
- [After one short outage, a stream went on losing pings for as long as the load lasted](stream-never-catches-up.md)
- [In a fleet of two or more backends, `HomingEventsWait` never fires for photos' events](stuck-photo-events-raise-no-alert.md)
- [After every balancer had drained, one at a new address ended living sessions beyond a cut](successor-misses-a-drained-balancer.md)
- [An update was answered `superseded`, and the driver's newest phone then showed it](superseded-but-shown.md)
- [An update is superseded by one that was never read](superseded-by-an-update-that-was-never-read.md)
- [An update was `superseded`, and a backend that had been paused then sent it to an older phone](superseded-then-shown-after-a-pause.md)
- [A superseded update is shown by its plain retry](superseded-update-is-shown-by-its-retry.md)
- [An update was `superseded`, and a driver's older phone then showed it](superseded-while-older-holds-it.md)
- [Balancers that start beside a silent one reset no phone of a backend that they have not heard](survivors-reset-no-stranger.md)
- [A suspended app with an unread update is never woken](suspended-app-with-an-unread-update-is-never-woken.md)
- [A repeat deleted a sound photo's key while the bucket throttled reads](throttled-repeat-deletes-an-announced-key.md)
- [A service that read an upload steadily was called stalled](timeout-while-service-reads.md)
- [With 9 kB of requests, one driver makes a backend hold a gigabyte, by resuming a large stored photo with a size of one byte](tiny-resumptions-take-gigabytes.md)
- [A NATS server with `handshake_first` cannot be reached](tls-first-nats-is-unreachable.md)
- [With TLS, backends did not learn the servers that NATS 2.9 announces](tls-hides-announced-servers.md)
- [The runbook's change of token key voided current tokens](token-key-runbook-signs-with-the-old-key.md)
- [A phone on a slow link loses every session at once if a kept update waits and its JWT has about 988 to 1,002 bytes](token-of-one-length-breaks-every-session.md)
- [A token outlived a corrected clock](token-outlives-a-corrected-clock.md)
- [A response in `Transfer-Encoding: gzip, chunked` reached the client as unlabelled gzip](transfer-coding-label-dropped.md)
- [A trial of the bucket dropped a move's events](trial-of-the-bucket-drops-a-moves-events.md)
- [After a trial of the bucket, a move revives a route that was read and replaced](trial-of-the-bucket-revives-a-replaced-route.md)
- [A phone that was turned away is late for its reset](turned-away-phone-follows-up-late.md)
- [Two balancers that are cut off together stay ready, and drop all their traffic](two-balancers-cut-off.md)
- [Balancers that started together could take the same tunnel port](two-balancers-take-one-port.md)
- [A slow second `photos create` relabelled a live bucket, and photos were overwritten](two-creates-give-two-receipts.md)
- [Two bridges that are cut from their balancers hide a third](two-cut-off-bridges-hide-a-third.md)
- [Two backends that died while claiming different photos blocked the delivery for good](two-dead-claimants.md)
- [Behind the manual's HAProxy recipe, two draining bridges shut out new phones although other bridges are ready](two-draining-bridges-shut-phones-out.md)
- [A phone with two networks could not connect for as long as a flood of handshakes lasted](two-networks-never-knock-twice.md)
- [When two of five backends had NATS, the other three kept their phones](two-of-five-get-no-phones.md)
- [Nodes whose two secrets had both been retired formed a second fleet](two-retired-secrets.md)
- [A backend that stays out for a withdrawn token key is let in by another stale one](two-stale-backends-let-each-other-in.md)
- [On MinIO, a photo whose name ends in `__XLDIR__` could not be read once it had a text type](typed-hidden-photo-cannot-be-read.md)
- [A session that never acknowledged held 120 kB of probes' records, and counted as 4](unacknowledged-probes-pile-up.md)
- [With no stream at all, a backend kept every event if JetStream never answered its listing](unanswered-listing-keeps-every-event.md)
- [Putting the old secret file back during the second step stopped every balancer](undoing-step-2-stops-every-balancer.md)
- [Wrongly signed renewals escaped their driver's ration if they had an expiry](unexpired-bad-renewals-escape-the-drivers-ration.md)
- [An update was `unknown` just after a drain, though the phone was there](unknown-just-after-a-drain.md)
- [A control message of kind 0x10, or an unknown one over 65,536 bytes, closed the session](unknown-kind-closes-session.md)
- [One draining backend turned `offline` and `revoked` into `unknown` for the whole fleet](unknown-while-draining.md)
- [A bucket that could not be listed passed `create`, and gave receipts for a minute](unlistable-bucket-passes-check.md)
- [A list without a sequence cannot be retried](unnumbered-list-cannot-be-retried.md)
- [An unnumbered revocation undid a stricter one](unnumbered-revocation-undoes-a-stricter-one.md)
- [A large answer loses its end if the service leaves the request's body unread](unread-body-cuts-off-a-large-answer.md)
- [An unread body reached another client](unread-body-reaches-another-client.md)
- [Unread kept updates lose their order](unread-kept-updates-lose-their-order.md)
- [A NATS server that sent pings and never read filled a backend's memory](unread-pongs-fill-memory.md)
- [A session whose certificate could not be read would never have expired](unreadable-certificate-never-expires.md)
- [One unreadable file held up every other photo's outcome](unreadable-photo-stalls-queue.md)
- [One unreadable directory of renewals made `photos list` print no photo](unreadable-renewal-empties-the-list.md)
- [One backend that could not read its state file stopped every backend's receipts](unreadable-state-stops-the-fleet.md)
- [`check` and `status` passed over a balancer whose name did not resolve](unresolved-balancer-is-not-missed.md)
- [A healthy balancer stood aside when an IPv6 route that no phone used went](unused-ipv6-route-isolates-a-balancer.md)
- [A stream's first request goes to a service that a reload has moved](unused-stream-stays-at-the-old-service.md)
- [`homing up` accepted a missing store that `homing check` refused](up-accepts-a-missing-store.md)
- [`homing up` made a new store where its volume was not mounted](up-creates-an-unmounted-store.md)
- [`homing up` replaced a missing store](up-replaces-a-missing-store.md)
- [`homing up` said that it served from a copy of its folder, and gave no receipts](up-serves-a-copied-folder.md)
- [`homing up` said that it was serving with no node alive](up-takes-another-fleet-for-its-own.md)
- [`homing up` waits a minute on an older state of its store, and gives no cause](up-waits-on-an-older-store.md)
- [`homing up --forward` never serves in a folder of c18dcb62](up-with-a-gateway-never-starts-after-an-upgrade.md)
- [A kept update is lost if another key's has its sequence](updates-of-two-keys-share-a-sequence.md)
- [`homing check` and `/ready` passed a bucket that refuses CopyObject](upgrade-gate-passes-a-bucket-without-copy.md)
- [An upgrade gave the fleet to a stale clone](upgrade-gives-the-fleet-to-a-stale-clone.md)
- [The upgrade's step 4 saves a ledger without its log, and the next command deletes the log](upgrade-step-saves-a-ledger-without-its-log.md)
- [After an app's upgrade, a keyed update is answered `read` and never shown, if an earlier plain one had its sequence](upgraded-app-drops-a-keyed-update.md)
- [A rolling upgrade by the manual stalls at step 4, with all receipts stopped, because no new backend can become ready there](upgraded-backend-is-never-ready-in-its-step.md)
- [A gateway on loopback is never ready after the upgrade if it cannot write beside its settings](upgraded-gateway-on-loopback-serves-nobody.md)
- [A spare backend's note from before a move stopped every receipt after the upgrade](upgraded-spare-stops-the-fleet.md)
- [A few uploads stall for about 5 s after a worker has been busy](upload-stalls-after-a-busy-moment.md)
- [An uploaded marker passes a queued photo](uploaded-marker-passes-a-queued-photo.md)
- [Uploads lost their sessions when the service paused for two seconds](uploads-evicted-while-service-pauses.md)
- [`homing keys use-secret` and `homing status` miss a balancer that the first one has never heard](use-secret-misses-a-cut-off-balancer.md)
- [`homing keys use-secret` passes over a paused backend after the balancer has restarted](use-secret-misses-a-paused-backend.md)
- [`homing keys use-secret` misses a relayed backend](use-secret-misses-a-relayed-backend.md)
- [About 70 phones that vanished in mid-upload stopped every photo on their worker for 160 s](vanished-phones-stop-all-photos.md)
- [An idle forwarded connection stays open after its service's machine has vanished, though the client asked for TCP keep-alive](vanished-service-is-never-noticed.md)
- [`check` and `verify` pass a restored ledger, and `recover` then deletes the keys that events gave](verify-before-recover-deletes-announced-keys.md)
- [`verify` moves a sound photo's receipt to a key in a wrong bucket](verify-mends-into-a-wrong-bucket.md)
- [`verify` passed a truncated photo of an earlier release](verify-passes-a-truncated-migrated-photo.md)
- [On a bucket that keeps versions, each receipt was slower than the last](versioned-bucket-slows-with-every-photo.md)
- [After a rolling restart, the `via` subjects of the first backends had no responders](via-after-a-rolling-restart.md)
- [A `via` subject failed once the driver had left its backend](via-after-leaving.md)
- [Updates that followed `via` went on reaching a driver's older phone](via-sticks-to-older-phone.md)
- [A connection that waited in `homing connect` was reset with the draining session](waiting-connections-die-with-old-session.md)
- [Small requests to a slow service had sessions closed for memory](waiting-gets-are-evicted.md)
- [An older session's waking cancels the app's dial](waking-session-cancels-the-apps-dial.md)
- [A whole request is cut short when its sender goes](whole-request-is-dropped-with-its-sender.md)
- [A stream that was read whole is reported as undelivered](whole-stream-is-reported-as-undelivered.md)
- [A wide space in a request's subject takes down a backend's connection to NATS](wide-space-drops-nats.md)
- [Widening an IPv6 backend network sent every ID to the wrong address](widen-ipv6-network.md)
- [An outage of the ledger holds sessions if it looks like a cut](wider-outage-holds-sessions.md)
- [A reload that admitted more clients closed good sessions](wider-reload-closes-good-sessions.md)
- [A balancer with an empty disk gave restarting balancers no vote, so the smaller side ended living sessions](wiped-balancer-forgets-restarting-seeds.md)
- [A balancer that restarted with an empty disk behind a cut stayed ready](wiped-balancer-stays-ready-behind-a-cut.md)
- [The side of a cut that has every seed and loses every disk resets living sessions](wiped-side-takes-itself-for-new.md)
- [A withdrawn JWT key kept its sessions](withdrawn-jwt-key-keeps-its-sessions.md)
- [Text with a line such as `TARGET 12` is refused as a request](word-that-ends-in-get-is-refused.md)
- [Writes to a service that had closed went on succeeding, and ended cleanly](writes-to-dead-service-succeed.md)
- [A wrong bucket gave receipts](wrong-bucket-gives-receipts.md)
- [A backend whose clock is 20 minutes off gives no receipt from a bucket](wrong-clock-stops-a-buckets-receipts.md)
- [A wrong server on one network kept a phone off its slow, working one](wrong-server-ends-every-race.md)
- [A Wi-Fi that leads to the wrong server keeps the phone off its working cellular](wrong-server-on-wifi-blocks-standby.md)
- [A backend on the wrong store could be ready, if it was asked just after its start](wrong-store-is-ready-at-its-start.md)
- [An overruled last search left a session silent until its idle timeout](overruled-last-search-leaves-a-session-silent.md)
- [A test of XDP failed now and then on a loaded machine](xdp-test-meets-its-own-port.md)
- [A folder's last step was swept away once its backend had run for a year](year-old-trail-is-swept.md)
- [Draining a backend in its first 30 s can repeat all its pings](young-backend-drain-repeats-pings.md)
- [A copy that lacked the last few seconds got receipts when it was put behind running backends](young-copy-gets-receipts.md)
