# Phones that return together from an outage are closed for memory, and their photos restart

Status: open

The independent test of the memory budget found it, and release 0.2 has it too. One worker of 32 MiB had 1,000 phones, each with a photo on its way. One to
two seconds after they returned from 30 s without coverage, 66 to 102 sessions were closed, against P3. With 600 phones none was.

**Cause.** It is not confirmed. The stuck bytes are probably still held while credit from before the outage brings new ones (`homing-quic/src/listener/memory.rs`).

**A fix to try.** Count credit that is granted and unused against the room.

**No case shows it.** It takes a thousand phones on real processes, since the virtual clock gives each worker 256 MiB, and none has been written yet.
