# An app that started in a dead zone was told that its token was refused

Status: fixed

The independent test of the phone found it. `upload` failed at once with `Rejected`, though no backend had seen a token.

**Cause.** Having no token yet counted as one refusal, and a source that gave nothing as a second.

**Fix.** Only a token that is refused, malformed or another driver's fails callers. `wake` ends the source's pause, and the
bindings call it on `Networks.wake` and on a new network.

**Test.** `an_upload_waits_for_a_source_that_gives_nothing_and_then_a_stale_token`, `waking_ends_the_pause_of_a_source_that_fails`
and `a_provider_that_throws_is_called_again_on_waking_and_on_a_new_network`. The first replaces a test that demanded the false
refusal.
