# Tests assumed that a client keeps to one port and one session

Status: fixed

Repeating the Rust tests under `rig/shake`, and reading them for the same mistake, found these. The tests were wrong, and the product did not change.

**Cause.** A client that is kept waiting rightly races handshakes from further ports after 130 to 200 ms, tries further ports for its session, and opens a spare session after a doubt or 900 ms.

| Test | How it failed | Fix |
|---|---|---|
| `interop::quinn_server::handshake_and_resumption` | The only ticket went to a handshake that lost, in 2 runs of 40. | It sets its scene again if its NAT saw a second port. A server that gives no tickets still fails it. |
| `the_server_sees_the_new_address` | The server saw a further port, in 1 run of 280. | It sets its scene again if the session tried one. A deaf socket still fails it. |
| The gateway's two tests of the PROXY header | The header named a further port, in 1 run of 20. | They set their scene again if it names another port and the scene took over 130 ms. |
| `a_backend_keeps_in_touch_after_its_first_worker_has_stopped` | It could take a spare session at the second worker for the one with its stream. This was found by reading. | Its set-up also needs the first worker to have no session. |
| The gateway's tests of memory | They took the server's next session for the client's. This was found by reading. | They find it by its ID or its address. |
| Every user of the library's `pair()` | A spare session panicked the worker, since nobody took it. | It is dropped. |

**What failed.** The first cure excused a failed assertion whenever a further port had been tried. But a deaf socket makes the client try one, and so passed.
Counting the sockets that a `Network` makes shows no race, since the client also makes some only to ask for a route.
