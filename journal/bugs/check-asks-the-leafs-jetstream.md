# Behind a leaf node, `homing check` fails settings that work, and can advise a harmful change

**Found by** the independent test of the connectors.

**Kind:** wrong answer. **It takes** plain use.

**Promise.** `check` tests the streams that the settings name, with their domain.

**Steps and result.** Pings are saved in the hub's stream, but `check` exits with 2, "there is no stream E". Seen once each: with no JetStream on the leaf it exits with 1, "JetStream gives no answer". With a namesake on the leaf it says to set `dispatch.streams.domain` to the leaf's, which would make the wrong stream the owner.

**How often.** 4 of 4, three on NATS 2.15.1 and one on 2.9.10 where NATS is used. The control, 0 of 3.

**Cause.** It asks `$JS.API`, whatever the domain (crates/homing-dispatch/src/events/check.rs:242).

**Fix.** It asks `$JS.DOMAIN.API` where a domain is set.

**Cost.** A user with narrow rights needs that subject.

**Test.** `faults/run check-asks-the-leafs-jetstream`.
