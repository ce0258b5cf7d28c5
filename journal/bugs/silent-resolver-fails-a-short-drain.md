# With a silent resolver, a drain of under 2 s fails connections

Status: open

**Found by** a model's test of [the lookup before each session](running-client-never-follows-dns.md), which brought it. No release had it.

**How it shows.** With `backend.drain = "1s"` and a resolver that has fallen silent, 4 of 100 connections through `homing connect` were reset. A drain of 3 s fails none.

**Cause.** The next dial waits 2 s for the resolver beside a draining session, and goes on waiting after that session has ended (`dialer/lookups.rs`).

The lookup stays, since without it a client reaches another service. No fix has been tried, and no case shows this one, since it needs a connection to begin in a short window.
