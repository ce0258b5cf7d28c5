# A session that has outlived its successor never takes a bridge

Status: fixed

The independent test of the transport found it. An app dropped its `Client`, and the backend paused once. When UDP was blocked later, the session timed out with a finished stream unsent.

**Cause.** Only the current session's silence counted for bridges. The pause had brought a second session, which the library closed at once, so none was current.

**Fix.** An older session's silence counts unless a newer one is being heard. With no `Client` left, the library holds a second session for as long as the first is silent. Not to dial one at all would leave a dead session without its witness. [The rule for silent sessions](../liveness.md) has the options and the cost.

**Tests.** The case of this name, and `idle-successor-delays-the-bridge`.
