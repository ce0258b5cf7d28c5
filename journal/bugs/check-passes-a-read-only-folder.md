# `homing check` passes a store's folder that is mounted read-only

Status: fixed

The independent test of the operator's tools found it. The first backend to restart then stayed unready.

**Cause and fix.** The check writes nothing in a folder. It now asks the kernel whether the folder can be written, and fails if the file system is read-only. Any other refusal may concern only the user who runs the check.

**Test.** `faults/run check-passes-a-read-only-folder`.
