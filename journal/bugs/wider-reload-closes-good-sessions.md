# A reload that admitted more clients closed good sessions

**Found by** the independent review of the gateways' fixes. No release had it.

**How it showed.** After a reload set `forward.anonymous` or removed `[forward]`, each session that had shown a certificate was closed, with its tunnels and HTTP/3 responses.

**Cause.** Such settings have no issuers, and [judging sessions again](../who-may-be-served.md) took that for distrust of every issuer.

**Fix.** Under them a session is judged by the issuers that last vouched for it. Skipping the judgement would be simpler, but services are still told of its certificate, so that must still expire and be revocable.

**Test.** The fault case `wider-reload-closes-good-sessions`. `wider-reload-closes-good-sessions-without-a-courier` plays it on a backend with only gateways.

**Cost.** Removing `[forward]` is no way to distrust an issuer. A backend with no courier keeps its lease after such a reload, until it restarts or `forward.revocable` is turned off. A handshake that spans the reload is refused.
