# A session outlived the removal of its token's key

Status: fixed

The independent test of the operator's tools found it. A token was verified once, so whoever held a leaked key kept getting a driver's updates.

A session remembers which key signed the token that it rests on. It is closed with code 3 when that key goes.

It costs eight bytes for each session, and a comparison for each of its events.

Test: `an_open_session_ends_when_its_tokens_key_is_removed`.
