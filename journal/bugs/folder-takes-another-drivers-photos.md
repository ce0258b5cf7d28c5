# Ann's folder took Bob's photos without an error, and stored them as Ann's

Status: fixed

The independent test of the phone found it. Bob opened her folder with his token. His photo waited there until her next shift.

**Cause.** Another driver's token was treated as no token, and `enqueue` never asked whose token the client had.

**Fix.** Opening fails on another driver's token or name. While a source gives another driver's tokens, `enqueue` fails, and each
call asks the source afresh. See [one driver for each courier](../one-driver-for-each-courier.md).

**Test.** `a_folder_is_never_sent_under_another_drivers_name` and `a_folder_takes_no_photo_while_another_driver_is_logged_in`.

**Cost.** Unless the app names its driver, `enqueue` waits for the source's first answer, which takes at most 30 s.
