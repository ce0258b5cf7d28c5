# An upload to a service starves a photo

The independent test of the clients found it. A photo that was queued just after a status sent nothing for 30 s, while a stream to a service took the link.

**Cause.** Its priority was lowered for every item ahead of it, and was not raised when those had gone.

**Fix.** Only large items that have no outcome count, and priorities are set again whenever one gets its outcome or is given up.

**Cost.** None. Beside such a stream, each photo of a backlog still waits for the receipt of the one before.

**Test.** `faults/run service-upload-starves-a-photo`.
