# Junk makes a balancer grow by almost 5 MiB

**Found by** [the full audit](full-audit-fails-four-stories.md), which allows 4 MiB. Nobody knew whether the growth ends.

**Cause.** Samples of the balancers' mappings showed blocks of 388 kB, of which 220 were touched. They are the tables for finding a lost epoch, which the first junk under each of the seven labels makes.
They hold 4,096 keys for each direction and each secret, so the growth did end, at about 6 MB. Each key could encrypt too, which a search never does.
Each table also grew by doubling and was made anew at every rotation, which left a heap of 7 MB with holes in it.

**Fix.** The tables hold keys that only decrypt, at half the size, and each is allocated once.

**Wrong guess.** A packet thread's receive buffers have much the same size, but they have long been resident from the start.

**Measured.** In the full `keys` story, balancers grew by 1.0 to 1.2 MB, against 1.9 to 2.0 before. Neither run came near the 4.7 MiB that was first seen.

**Cost.** None is known.

**Test.** `junk_under_every_label_leaves_tables_of_under_2_mib_for_a_secret`.
