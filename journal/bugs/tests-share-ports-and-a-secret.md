# Tests met each other's ports and packets

Status: fixed

Repeating the Rust tests with few ports to draw from (`rig/shake --ports`) found these. The tests were wrong, and the product did not change. No assertion changed.

| Tests | Cause | Fix |
|---|---|---|
| The library's, behind a balancer | A dropped server goes on sending. The next test's balancer could draw the same port, and had the same secret, so it forwarded those packets. | Each fleet has its own secret. |
| The balancer's `sockets` | Packets for a phone or a balancer that had gone reached the next owner of the port. | Each test has its own IP address. |
| `a_wildcard_replies_from_the_address_that_the_phone_used` | Until it is ready, a shared wildcard holds its port on one address only, so another test could draw it. | The test holds the port meanwhile. |
| `a_silent_server_is_dialled_until_it_answers`, and three tests of names | They bound a port that they had released, or had drawn on another address. | They keep each socket from the moment that it is drawn. |
| `a_thread_gets_what_its_core_receives_only_while_pinned` | A socket with `reuse_port` could draw its neighbours' port. | It does not ask for that. |
