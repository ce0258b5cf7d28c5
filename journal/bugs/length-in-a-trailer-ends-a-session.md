# A service's `Content-Length` trailer ended an HTTP/3 client's session

Status: fixed

The independent test of the clients saw it once. The gateway passed on the trailer `Content-Length: 7x`, and aioquic closed its whole session.

Odd lengths were removed only from headers. No length belongs in a trailer, so every one is removed. The test is `a_length_in_a_trailer_is_removed`.
