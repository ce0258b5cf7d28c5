# A gateway closes sessions when uploads or many clients' requests fill its memory

Status: open

It is what remains of [an earlier bug](burst-of-downloads-closes-sessions.md). A worker of 32 MiB stood before a service that read nothing. It closed sessions when four clients each began 100 uploads,
and when 60 clients each sent 100 requests with no body.

**Cause.** A session is granted its streams and their windows before it uses them, and the grants add up to more than the budget. Only a client that holds over a sixteenth of the budget is made to wait.

**Test.** `faults/run unread-uploads-close-sessions` and `faults/run many-clients-requests-close-sessions` show it.
