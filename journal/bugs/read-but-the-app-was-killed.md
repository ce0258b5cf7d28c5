# An update was answered `read` though the app was killed before it saw it

Status: partly fixed

The audit's `depot` story found it, and its checker exempted it.

**Cause.** The update was recorded as read before `recv` returned it, so a retry after the app's death got `read`.

**Fix.** That first record is marked as doubtful. The mark is cleared, and `read` is answered, when the app asks for its next
update, closes its client, or has lived for 200 ms. A later run does not show a doubtful update, and answers `unknown`. The
checker has no exemption. Clearing the mark straight after the sync was tried first, but a fast disk syncs before Python or Kotlin
has resumed its caller.

**Test.** `an_update_that_was_being_handed_over_when_the_application_died_is_unknown` and
`an_update_is_not_called_read_before_the_application_can_have_seen_it`.

**Cost.** `read` comes up to 200 ms later from an app that stays busy with the update. A doubtful update stays `unknown` for good,
so a dispatcher must give it up.

**What is left.** The answer is still false if the caller's thread alone stalls for 200 ms inside the hand-over and the app is
then killed, or if Kotlin drops the result of a cancelled call. Only an acknowledgement from the app would close that. A loss of
power between the hand-over and its sync can show the update again, though its sender was never told `read`. Syncing first would
block the caller's thread at every update.
