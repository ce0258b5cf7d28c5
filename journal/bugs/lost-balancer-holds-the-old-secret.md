# `retire-secret` waited for a lost balancer, and did not name the remedy

Status: fixed

The independent test of the operator's tools found it. With the leaked machine switched off, `retire-secret` still waited after 15 minutes, where the runbook said ten.

**Cause.** It waits for a missing balancer on purpose, since that one may only be cut off. `homing forget-absent` ends the wait, but the runbook implied that it does not, and the message left it out.

**Fix.** Both name it. The wait is unchanged, and nothing else is lost.

**Test.** The test of replacing the secret in `homing-cli/tests/binary/reloading.rs`.
