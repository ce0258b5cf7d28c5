# A drain closed an HTTP/3 session a second after a GOAWAY that had not arrived

Status: fixed

The independent test of the clients and connectors found it. A client in a short outage could not know that its request was safe to repeat.

The second is counted from the GOAWAY's acknowledgement. That alone failed one run in three, since the client's resending had backed off,
so the gateway also waits as long again as the acknowledgement took. A client with no coverage can make a drain take its whole grace.
`a_drained_session_stays_open_until_its_goaway_has_arrived` in `crates/homing-gateway/tests/gateways/http3.rs` shows it.
