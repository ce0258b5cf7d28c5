# While the resolver is silent about one service's name, drivers cannot reach other services that have names

**Found by** the independent test of stress and hostile input.

**Kind:** crash or hang. **It takes** an ordinary fault.

**Promise.** docs/gateways.md: "Every driver may reach every service that is listed." Its example has `tcp://maps.internal:443`.

**Steps.** Two services are listed by name. The resolver answers at once for `api.test`, and never for `maps.test`. Twenty drivers open 100 streams a second to `maps` in all. That is one try every four minutes from each of a worker's 25,000 phones. Another driver opens one a second to `api`.

**Expected:** only `maps` fails. **Got:** from the 11th second, every stream to `api` is reset with code 1, which is 19 of 30. The backend has 524 threads, against 15.

**How often.** 4 of 4. The control, where `maps.test` resolves and its service is silent, 0 of 3.

**Cause.** Each connection makes a lookup of its own (crates/homing-gateway/src/service.rs:30). That holds one of the runtime's 512 blocking threads for the resolver's 10 s. The timeout of 5 s (service.rs:33) gives up on it, but neither stops it nor takes it out of the queue. Past 52 streams a second, that queue grows without a bound, and outside the memory budget. Sound names wait behind it.

**Elsewhere.** `forward.to` and `http3.to` use the same code, and an HTTP/3 client needs no token. The store makes a lookup for each connection too (crates/homing-store/src/client.rs:133). These were not run.

**Fix.** A service has one lookup under way at most, and all its connections wait for that one.

**Not chosen.** The last answer is not kept while the resolver fails. An address that has passed to another program would then be sent drivers' requests.

**Cost.** One lost query delays all of that service's new connections until the resolver repeats it, where it delayed one.

**Test.** The case `silent-name-blocks-other-services`.
