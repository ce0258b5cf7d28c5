# A backend that was cut from NATS numbers updates below a dead backend's

Status: open

The independent test of dispatch's second fixes found it. One of two backends has a clock that is ten minutes ahead. While the other is cut from NATS
for 8 s, it numbers an update and is killed. Later updates without a sequence are then `superseded`, by reading for the ten minutes. Release 0.2.0
does the same.

A backend drops a lead that it has not heard to be used, though it was deaf meanwhile. One fix that is left to try is to count leads as used when a
backend's own echo lapses. Another is to have the phone's `superseded` carry its highest sequence, which would also mend the case in which all
backends restart.

No case shows it yet.
