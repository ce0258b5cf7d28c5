# A client still dials an address that DNS has dropped

Status: open

**Found by** a model's test of [the lookup before each session](running-client-never-follows-dns.md). The release has it too.

**How it shows.** A service moves by DNS, and another pool takes its address. Although the resolver answers at once, `homing connect` reaches the other service in two ways: if it is first used after the move, and if its own service has an outage. It then stays there.

**Cause.** The first session goes by the lookup that was made when the client started, however long ago (`dialer/lookups.rs`). And once a race has failed, the dropped address that last answered is tried again.

**What to try.** Skip the first lookup only if the last is fresh, and forget a proven address that a second lookup also lacks. Neither has been tried.

**Tests.** The expected failures `first-session-goes-to-a-dropped-address` and `outage-sends-a-client-to-a-dropped-address`.
