# Cancelled HTTP/3 uploads keep sockets and charges

Status: fixed

The independent test of the memory fixes found it. One session that sent whole requests to a hung service and cancelled them left 1,350 sockets. With large headers, 46 MiB stayed counted after the clients had gone.

A socket waits for its service to read after its stream has gone, so the limit on streams did not bound it. It also kept the charge for a head that had been freed.

Now it counts 7 KiB, and a session's new requests wait while it has 100 such sockets. Closing them instead could cost a slow service acknowledged bytes.

The test is `a_session_with_a_hundred_cancelled_uploads_unread_waits_until_one_is_read`.
