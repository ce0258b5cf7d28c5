# Junk that passed the search for an epoch gave made-up backends a vote

Status: fixed

The independent test of the fleet's fixes found it. Release 0.2 did not have it. With an IPv6 /64, junk passed [the search](junk-uses-up-the-epoch-search.md) every 30 s. A balancer with only an old count took each such ID for a silent backend, and lost its majority.

**Fix.** The packet that makes a find names no worker, unless the find is beyond chance. A phone sends again, and junk does not. That phone's reset comes one packet later.

**Test.** `one_packet_that_may_be_junk_names_no_worker`.
