# `homing check` did not look at the state directory of the shipped unit

Status: fixed

The independent test of the operator's tools found it. `check` passed a store that the backend then refused.

**Cause.** It looked at `node.state` and at `state/` beside the settings. The unit names its directory only on its command line.

**Fix.** For settings in `/etc/homing` it also looks under `/var/lib/homing`. It prints the directories that it compared with the store, or that it found none
and how to name one. Putting `node.state` in the settings was set aside, since a balancer and a backend on one machine share that file.

**Test.** `the_state_of_the_shipped_unit_is_looked_at_for_its_settings_only`, which reads the unit.
