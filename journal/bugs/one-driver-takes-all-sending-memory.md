# One driver's large photos held another's for 28 s

Status: fixed

The independent test of the store found it. The memory that spooled photos are sent from was one queue, with no share for each driver.

It is an allowance like the others. A driver's share is one photo of the largest size.

One driver's photos of 32 MB go to a bucket one at a time.

Test: `one_drivers_large_photos_leave_room_to_send_anothers`.
