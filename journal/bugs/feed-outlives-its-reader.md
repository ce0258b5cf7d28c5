# A service wrote for up to 180 s, with no error, to a client that had closed

Status: fixed

The independent test of the fix for [a lost upload](close-drops-acknowledged-upload.md) found it. After an upload of 1 MB, which it had read long before, a feed's writes succeeded for 31 s.

**Cause.** It is that of [writes to a dead service](writes-to-dead-service-succeed.md), in the gateway. The time to read was also reckoned from all that the connection had ever carried.

**Fix.** An application that has closed is a failure, so the service's writes fail at once. For a client that leaves in good order, the time to read is a deadline
that each write moves on and that runs down meanwhile, so a connection that has been quiet closes after a second.

**Tests.** `a_writer_learns_that_the_other_end_has_gone_however_much_it_has_received` and `a_service_is_given_no_time_to_read_what_came_long_before_its_client_left`.

**Cost.** One look at the clock for each write to a socket.
