# A store stays full until 512 KiB are free for each backend

Status: open

The audit found it: a store of 1 MiB with 600 kB of photos stayed full for 16 s. A photo that fits gets no receipt meanwhile.

**Cause.** A backend uses the store again only after a trial write of 512 KiB (`homing-store/src/trial.rs`), and several backends' trials can crowd
each other out.

**Test.** `faults/run store-stays-full` shows it.
