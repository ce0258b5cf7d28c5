# The HTTP/3 gateway refused some requests and responses that its manual did not list

Status: the targets, the extensions and `identity` [now pass](http3-refuses-what-a-service-takes.md).

The independent test of the clients found these.

| What it saw | Cause | Now |
|---|---|---|
| `OPTIONS *` got 400 | The gateway demanded a path that begins with `/` | It is passed on |
| A trailer that the head's `Connection` names was passed on | The gateway forgot that list after the head | It is removed |
| A target such as `/q?where=a>1` was reset, with nothing in the log | `h3` parses it with the `http` crate, and resets the stream itself | The reason is logged, and the manual lists it |
| A response with 52 bytes of extension on each chunk was reset | hyper allows 16 KiB of extensions in a body, and has no setting for it | The manual lists it |
| A service that sent only `102 Processing`, or its head slowly, got 504 | The gateway waits for hyper to give it a whole, final head | The manual lists it |
| `Transfer-Encoding: identity` with a length ended in a reset | hyper reads such a body until the connection closes (RFC 9112 §6.3) | The manual lists it |

The log's level is `debug`, since any client could otherwise fill the log.

**Cost.** None is known.

**Tests.** `a_request_for_the_options_of_the_whole_service_is_passed_on` and `a_trailer_that_the_head_calls_hop_by_hop_is_removed`.
