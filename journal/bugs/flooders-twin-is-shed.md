# An honest phone could be shed as a flooder, and no metric shows that a flooder is shed

Status: partly fixed

The independent test of the shedding of floods found it, on real processes. A session whose address and port had the same exclusive or as the flooder's had 29 to 44% of its pings answered, where the others had all.

**Cause.** A sender's place on the sieve's circle was made from `ip ^ port`, and the fix for floods began to use that place as an identity. Each address of the flooder's /16 had one such port.

**Fix.** The address is scattered before the port is mixed in, in the kernel's program too. Senders still share 2^32 places, but neighbours no longer do.

**Test.** `few_neighbours_of_a_sender_have_a_port_with_its_place`. The tester's script was not run again.

**Cost.** One multiplication for each datagram while a node sheds.

**What is left.** While only a flooder is shed, the `homing_shed_*` metrics read 0, so `HomingOverloaded` is silent. No case shows that.
