# A far standby stayed refused after its `fsync` was turned on again

Status: fixed

**Found by** a model's test of the change that keeps a backend to one connection in a failover, which brought it. No release had it.

**How it showed.** A standby whose login took 0.75 s was refused for its `fsync`. That was turned on again, and a busy backend gave no receipt in the next 30 s.

**Cause.** Each new connection to the ledger first ends the readers of the standbys, and keeps their answers (`postgres/standbys.rs` in homing-ledger). The old answer refused the connection, and the next one came within 250 ms. So no reader lived to log in.

**Fix.** The reader of a host that is refused outlives new connections for 10 s. The next reader takes any renewed password.

**What it cost.** If a standby is promoted while it is refused, each backend can hold two connections to it for that time.

**Test.** `mended-standby-stays-refused`.
