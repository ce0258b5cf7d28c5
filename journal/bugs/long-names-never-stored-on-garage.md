# Legal names were never stored on Garage, or blocked their delivery

Status: fixed

The independent test of the store found it. Garage takes keys of 479 bytes. Two escaped names take up to 384, and a claim's name added 101, or 106 to
void it.

A claim's name holds 160 bits of the digest in base64url and a shorter random part, which leaves 29 bytes for a prefix. Claims of both forms are read,
in the same place. `homing photos create` tries the longest key on a new store, and says if the prefix is too long.

It costs nothing that can be measured.

Test: `the_longest_names_leave_room_for_a_prefix_in_garages_479_bytes`.
