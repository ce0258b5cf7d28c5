# Behind the manual's HAProxy recipe, two draining bridges shut out new phones although other bridges are ready

Status: fixed

**Found by** the independent test of the connectors.

**Kind:** hang. **It takes** plain use.

**Promise.** The recipe works, and a stopping bridge fails `/ready`, and accepts "while the load balancer notices".

**Steps and result.** Two of four bridges get SIGTERM. Each has a suspended phone, so it stays for its 30 s. From soon after the first 10 s until they exit, a new `homing connect` gets no session, and its connection is reset after 10 s.

**How often.** 4 of 4, three on NATS 2.15.1 and one on 2.9.10 where NATS is used. The control, 0 of 3.

**Cause.** The recipe's `http-check expect rstring ^(ready|degraded|draining)` keeps a draining bridge up. The bridge closes its listener after a third (crates/homing-bridge/src/packets.rs, `tick`). `leastconn` prefers the emptiest, and a redispatch seems to avoid only the server that just failed, so every retry goes between the two. HAProxy 2.6.12, which `.ci/need haproxy` installs.

**Limits and variations.** One draining bridge of two or four is harmless.

**Fix.** `/ready?draining=404` answers 404 during a drain, and the recipe has `http-check disable-on-404`. HAProxy then keeps that bridge's connections and sends it no new ones. Plain `/ready` is unchanged, since other checks expect 503. An earlier bridge ignores the query, so the recipe still accepts the word `draining`.

**Cost.** Operators must change two lines of their recipe.

**Test.** `faults/run two-draining-bridges-shut-phones-out`.
