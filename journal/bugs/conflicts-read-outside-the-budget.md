# 32 photos of one byte took a backend from 82 to 1,000 MiB

Status: fixed

The independent test of the store found it. To compare, the stored photo was read whole, outside every budget.

Sizes are compared first, from the response's header, and then the bytes as a stream. Another writer's claim is the only photo that is read whole, and
a process holds one at a time. The same load peaks at 85 MiB.

It costs nothing that can be measured.

Tests: `a_photo_of_another_size_is_a_conflict_without_being_read` and `a_photo_of_the_same_size_is_compared_to_its_end`.
