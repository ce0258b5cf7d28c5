# A wide space in a request's subject takes down a backend's connection to NATS

Status: fixed

The independent test of dispatch sent a request with a header to a name with an unescaped U+3000. That request and others on their way got no answer, and each retry did the same.

**Cause.** The library async-nats 0.53 splits such a line at any Unicode space, fails to parse it, and reconnects. It does the same for a subject or header that is not UTF-8, and for a header with an odd name.

**Fix.** Backends use [a client of our own](../nats-client.md), in which only the frame can be malformed. A name or sequence that is not UTF-8 gets `invalid`.

**Tests.** `a_request_of_any_bytes_is_answered_and_keeps_the_link`, `whatever_a_publisher_sends_is_one_message_however_it_is_split` and `faults/run wide-space-drops-nats`.
