# A dead session hangs once its successor has ended

Status: fixed

The audit saw sessions of a lost machine that never ended, and the independent test that recorded a fleet under faults traced one. If the second session ended and the phone then moved, the first sent nothing until its idle timeout.

**Cause.** A session that is short of IDs waits for a handshake to find it a port. The dialer dialled only for the current session's silence, and otherwise left that to the app, which was waiting on the first session.

**Fix.** The dialer dials whenever a silent session has no successor, and that session searches for itself meanwhile. [The rule for silent sessions](../liveness.md) has the options and the cost.

**Tests.** The case of this name, and `a_dead_session_closes_whatever_befalls_its_phone_and_its_successors`.
