# An update was answered `read` though the app was killed before it saw it

Status: fixed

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

**An app that stalls, or cancels.** With one call, the library sees the same from an app that is busy with the update as from one that stalled just before seeing it, or whose
Kotlin runtime dropped the result. Only the app can tell them apart, so `peek` gives the update, and gives it again, until `confirm`. The manual's Kotlin sample uses those. `recv` keeps
its meaning for the apps that are written for it. The test is `an_update_that_is_peeked_at_is_read_only_once_it_is_confirmed`.

**A power cut.** The record was synced after the hand-over, so a cut between them showed the update again. It is now synced first, off the caller's thread, and is withdrawn if the client closes before the app
gets the update. The test is `an_update_is_not_shown_until_its_record_is_synced_and_a_close_before_then_keeps_it`. An app with a folder sees each update one sync later.
