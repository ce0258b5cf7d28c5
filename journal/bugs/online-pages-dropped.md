# A backend dropped pages of `homing.online` when the answers added up to 16 MiB

Status: fixed

The independent test of dispatch had fifty programs ask at once about 6,000 sessions. All pages went into the events' queue together, and pushed out the oldest.

Requests wait in a queue of their own, and each page is made when the socket has taken the last.
`many_requests_for_who_is_online_are_all_answered_and_push_no_event_out` shows it.
