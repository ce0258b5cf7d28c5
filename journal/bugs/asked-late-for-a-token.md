# A phone whose token had under ten minutes left was asked for a fresh one late

Status: fixed

The independent test of dispatch found it. The first request waited for half of the time that was left, as the later ones do.

It comes five minutes before the expiry, or at once if the hello's token has less. `the_first_request_is_five_minutes_before_the_expiry_or_at_once` shows it.
After a renewal that lasts under ten minutes the backend still waits for half of it, or short tokens would be fetched without pause.
