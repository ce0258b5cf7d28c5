# While backends of release 0.2 remain, three of five that lose NATS may keep their phones

Status: open

Backends that lose NATS are meant to hand their phones to those that have it. In a fleet that is partly upgraded, three of five may not.

**Cause.** It has not been traced on real processes.

**Test.** None yet. A case needs the binary of release 0.2, which `faults/run` does not build.
