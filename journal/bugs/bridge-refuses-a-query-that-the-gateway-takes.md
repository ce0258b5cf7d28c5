# A bridge answers 400 to a target that the HTTP/3 gateway passes on

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** The gateway's rules hold for a bridge's web clients too.

**How it showed.** A query with JSON in it, as `curl -g` sends it, got 400 by HTTP/1.1 and 200 by HTTP/3. Browsers escape such marks.

**Cause.** hyper and h2 parse the target with `http::Uri`, which refuses `"`, `<` and a few other marks, before the bridge's code sees it.

**What to try.** No fix has been made. It needs a more lenient parser in front of those libraries.

**Test.** `bridge-refuses-a-query-that-the-gateway-takes`, an expected failure.
