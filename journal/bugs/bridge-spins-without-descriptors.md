# A full bridge whose admin port has idle connections runs out of descriptors, spins, and leaves new connections waiting

**Found by** the independent test of stress and hostile input.

**Kind:** broken promise. **It takes** several faults.

**Promise.** docs/bridges.md: connections past "`bridge.max_phones`, or what the limit on open files allows" are "Closed at once".

**Steps.** A bridge with one thread may open 1,024 files. Its admin port has 128 idle connections, which is what that port allows. Then 20 more clients come than `homing_bridge_max_phones`.

**Expected:** those 20 are closed at once, and the bridge is idle. **Got:** the last is neither accepted nor closed in 4 s, and the bridge uses 100% of a core. It recovers when the other connections time out.

**How often.** 4 of 4. The control, with 10 idle admin connections, 0 of 3, at 0% of a core.

**Cause.** The reserve is 128 files and 5 for each thread (crates/homing-bridge/src/lib.rs:166). The admin port alone may take 128 (crates/homing-cli/src/node/admin.rs:20), which leaves too few for the process's own. `accept` drops its error (packets.rs:132), and the listener is polled by level, so it is tried again at once. That code neither counts nor logs it.

**Elsewhere.** Any other lasting error of `accept`, such as a machine that is out of files, should spin in the same way.

**Fix.** The reserve has 64 files for the process, beside the admin port's 128. After any other lasting error of `accept`, the listener is left alone until the next tick, and the bridge logs that once a second.

**Cost.** A bridge that its limit on open files binds takes 64 fewer phones.

**Test.** The case `bridge-spins-without-descriptors`.
