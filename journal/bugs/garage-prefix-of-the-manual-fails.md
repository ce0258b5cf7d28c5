# On Garage, a prefix that the manual allows made `photos create` fail

Status: fixed

The independent test of the operator's tools found it, with prefixes of 22 to 29 bytes.

**Cause.** Garage writes keys of up to 479 bytes, but deletes only those of up to 471. `create` wrote [the longest key that a photo needs](long-names-never-stored-on-garage.md), and then failed to delete it.
No photo waits for a deletion.

**Fix.** `create` reads the longest key, and writes and deletes one that is 8 bytes shorter. Garage then takes a prefix of 29 bytes, and refuses one of 30 with the remedy.

**What is left.** Under a prefix of over 21 bytes, Garage can keep some of the names under a delivery's claims, if the driver's and the delivery's names are both near their longest and wholly escaped. They cost only room.

**Rejected.** Ignoring the failed deletion would leave a key under `v1/checks/` at which every later sweep stops.

**Test.** `garage_takes_a_prefix_of_up_to_29_bytes_and_is_left_no_key_that_it_cannot_delete`.
