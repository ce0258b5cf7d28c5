# Requests to a service that has stopped reading pile up in the backend's sockets, far past its memory budget

**Found by** the independent test of stress and hostile input.

**Kind:** broken promise. **It takes** an ordinary fault.

**Promise.** P11: "No peer can use up a node's memory." docs/overload.md: "`backend.memory_mib` bounds what peers can make a backend hold: buffers in both directions". It says to give a backend twice its budget, and the store's.

**Steps.** The budget is 128 MiB. A `tcp://` service accepts connections and reads nothing. Its segments have Ethernet's size. 120 runs of `homing connect`, with one token, each send 60 requests of 200 kB. That is as many as 7,200 phones with one request each.

**Expected:** at most 513 MiB, and 32 MiB for one driver. **Got:** the process has 63 MiB, and its sockets hold 700 MiB more of unsent bytes. `homing_buffered_bytes` shows 29 MiB, so the worker never looks full, and about 7,000 stalled streams stay.

Linux charges a socket's memory to its process's control group, so a container of the manual's size would be past its limit. No such limit was set in these runs.

**How often.** 3 of 3. The control, with requests of 2 kB, 0 of 3.

**Cause.** A connection is charged 4 KiB (crates/homing-gateway/src/tcp.rs:95). `prepare` (relay/mod.rs:35) leaves the kernel's buffers at their defaults, which took 100 kB each here. Bytes stop counting once the kernel has them. A bridge does cap its sockets' queues.

**Elsewhere.** Unread answers wait in the kernel too: one run had 241 MiB there, beside 118 counted. Forwarding and HTTP/3 were not run.

**Fix.** Each socket's buffers are bounded before it connects. A service has 256 wide connections, which hold 128 MiB at most. The rest are narrow, and their sessions are charged for what those hold. [Budgets](../budgets.md) has the other options.

**Measured.** The sockets held 13 MiB. With 120 drivers in place of one they held 17, and no session was closed.

**Tried.** Charging an HTTP/3 response's buffer only once it had filled broke `burst-of-downloads-closes-sessions`: the requests had all been admitted by then. It is now charged before the service is dialled.

**Cost.** Past a service's first 128, an HTTP/3 request counts for 32 KiB more, so a full worker has half as many under way. A wide connection brings about 200 KiB in a round trip to its service, where the kernel had allowed megabytes. A narrow one brings about 24 KiB, and takes two more system calls for each read or write.
One that began narrow and was widened may bring only 64 KiB, since its window's scale is fixed. If a service answers and resets a narrow connection at once, less of that answer arrives ahead of the reset.

**Tests.** The cases `stalled-service-fills-the-kernel`, `hostile-streams-to-services` and `hostile-gateway-clients`.
