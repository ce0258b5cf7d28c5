# An update showed twice when the app replaced its client

Status: fixed

The independent test of the phone found it. The old reader and the new one each showed it.

**Cause.** `Updates` outlived its client with an update on offer, and wrote to the log after the next client had read it.

**Fix.** An update is taken only through the gate that closing shuts. See [one driver for each
courier](../one-driver-for-each-courier.md).

**Test.** `the_reader_of_a_closed_client_shows_nothing`.
