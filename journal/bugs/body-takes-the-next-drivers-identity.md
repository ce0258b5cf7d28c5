# One driver's body becomes a request under another driver's name and session

**Found by** the independent test of the fixes to the gateways.

Kind: security. Takes: a hostile driver, no key, and a server that leaves bodies unread behind nginx with `keepalive`. a895c637 has it too (played).

Promise: G4, and the rule of *requests*. gateways.md says that a body is refused for "a request line, whose head … is unfinished where the body ends". The manual advises against this setup, but `bodies_forge_identities_behind_nginx` claims it.

Steps: Ann posts `GET /by-ann?pay=ann\r\nrest: ` or `POST %2Fby-ann HTTP/1.1\r\nrest: ` to Python's `http.server`. Bob then asks for a page.

Expected a refusal. The server runs both of Ann's requests with `homing-driver: bob` and a `homing-session`, so the manual's check for that header passes.

It showed in 3 of 3 runs at 7fbf524d. The control, whose line has both a slash and a version: 0 of 2.

Cause: `smuggling.rs::Head::read` opens a head only for a line with both. Python reads headers after an HTTP/0.9 line too, and takes a target with no slash.

Elsewhere, untested: HTTP/2 and HTTP/3, which share the search.

**Fix.** A known method needs no slash in its target, and `GET` and a target need no version. Words are split at every blank that Python knows. An HTTP/2 body is also judged where its length ends.
This is still a search, and only a key guards against a parser that it does not know.

**Test.** The case of this name, `a_body_is_judged_alike_wherever_it_is_cut` and `an_http2_body_ends_at_its_length`.
