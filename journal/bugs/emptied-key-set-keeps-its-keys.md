# An emptied key set kept its keys

**Found by** the independent test of logins.

**How it showed.** After the login service answered with an empty list, its old key opened sessions, even after a restart.

**Cause.** A set with no usable key was taken for a failed fetch.

**Fix.** Any list `keys` replaces the keys and is saved. `homing check` still fails for an empty one.

**Test.** The fault case `emptied-key-set-keeps-its-keys`.

**Cost.** Nothing measurable.
