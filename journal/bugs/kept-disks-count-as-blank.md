# A fleet that kept every disk counted as blank, and a lost backend's phones got no reset

Status: fixed

The independent review of the fleet's fixes found it. Release 0.2 did not have it. A fleet stopped, and started again upgraded but without one backend. A new fleet whose balancers restarted in its first 200 s did the same.

**Cause.** Only a count was taken for [a memory of the fleet](wiped-side-takes-itself-for-new.md), and the state files of release 0.2 hold none. A blank fleet also took the backends in its own state files for strangers.

**Fix.** A balancer judges [the incarnations in its own state file](../whom-a-new-balancer-judges.md). If that file is of release 0.2, it judges any while it hears every balancer that the file names.

**Test.** `a_fleet_that_starts_from_version_1_state_files_resets_a_lost_backends_phones` and `a_fleet_that_began_with_no_memory_judges_the_backends_on_its_own_disks`.
