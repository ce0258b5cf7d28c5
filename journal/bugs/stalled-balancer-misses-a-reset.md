# A balancer's brief stall can cost a stock client its reset

Status: open

**Found by** [holding processes up](../flaky-checks.md) under `survivors-reset-no-stranger`, after that case had failed once in CI.

**Promise.** A machine that is lost in silence is reported to a stock client within 25 s.

**How it showed.** Under holds of up to 400 ms, 2 runs of 40 had phones whose probes, 3 to 9 s after the verdict, got no reset. Other phones' did, one of them 40 ms earlier.
A stock client doubles its pauses, so each had only that one probe within the limit. With no holds, 14 runs of 14 passed.

**Likely cause.** A witness whose last tick is 240 ms old answers an inquiry with a count of nothing (`finding` in `verdict.rs`). That takes its vote away, and with a bare quorum the verdict lapses until the next inquiry, a second later.
A balancer that sheds packets after a stall would look the same. No run was traced that far.

**What to try.** Such a witness could abstain, or the asker could ask again at once. Both change when sessions are reset, so they need the simulator's seeds first.

**Test.** None fails reliably. Any case that awaits stock clients' resets can fail by it on a machine that stalls.
