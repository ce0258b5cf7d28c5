# Sixty anonymous HTTP/3 sessions held 390 MiB on a budget of 32

Status: fixed

The independent test of the gateways found it. Bytes stopped counting when the gateway read them from the transport, and no gateway reported what it held.

Each session has a tab (`crates/homing-gateway/src/tab.rs`), and whatever holds memory for it carries a charge that ends when it is dropped. Buffers are counted by
their capacity. Tasks, unpacked heads and hyper's buffers are estimates. A frame other than DATA is gathered in one buffer, since `h3` would keep each piece apart.
A cancelled upload resets its connection to the service, which would otherwise keep its buffers for 180 s.

A client's sessions share an `Account::Gateway`, so many small sessions cannot have another's large one closed. Its bytes count as stuck, so they never stop photos.
A driver's account was rejected for this: its quarter, or 32nd, of a worker's budget is less than the 29 MiB that one session may hold.

The tests in `crates/homing-gateway/tests/gateways/memory.rs`, `a_cancelled_upload_leaves_no_connection_to_a_hung_service` and
`a_gateways_client_gives_way_as_one_holder_and_never_makes_memory_short` show it. The cost is the worker's lock each time a tab crosses a multiple of 4 KiB.
Clients without certificates behind one NAT count as one.
