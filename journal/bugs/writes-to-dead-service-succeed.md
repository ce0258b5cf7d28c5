# Writes to a service that had closed went on succeeding, and ended cleanly

Status: fixed

The independent test of the fix for [a lost upload](close-drops-acknowledged-upload.md) found it. After a download of 1 MB and the service's close, `homing connect`
swallowed 8 MB and gave the application a clean end.

**Cause.** That fix gave every socket that nobody listened to the time to read all that it had ever been sent, and discarded its writes meanwhile.
It did not tell a client that wants no answer from an end that has failed.

**Fix.** A stop with code 2 is a failure, and so is any stop or close that `homing connect` hears. After a failure the relay waits only until the socket has
taken what it is owed. It then resets the socket if it has discarded anything, and closes it otherwise. A socket that writes and takes nothing is [held back](busy-reader-is-cut-off.md).

**Tests.** `a_writer_learns_that_the_other_end_has_gone_however_much_it_has_received`, `a_writer_that_never_reads_learns_that_the_other_end_has_gone` and
`an_application_that_has_its_whole_answer_learns_that_the_session_has_ended`, in `crates/homing-gateway/tests/gateways/tcp.rs`.

**Cost.** A service that answers an application which has closed sees its write fail, as over plain TCP, even if it has not read all that its socket holds.
Not reading from the socket while it is owed bytes would make no write succeed falsely, but would hang an application that reads only after it has written.
