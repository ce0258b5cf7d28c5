# A retried update shows twice if an app with no folder has restarted

Status: open

It was found by reading what a phone remembers. An app shows an update and is killed before its answer leaves. The retry goes to its next run, which shows the update again.

**Cause.** Without a folder, the IDs that were read die with the app.

**Why no fix exists.** In one history the app is killed just before it shows the update, and in another just after. Nothing has left the phone in between, and it has nowhere to write.
So the next run and every backend see the same in both, and must show it again in the second or lose it in the first. Asking a backend's leave before each showing only moves that moment.
Answering `unknown` for good would take a durable record of every update in the fleet, and a dispatcher would send the news again all the same. A folder is that record, on the phone. A phone of release 0.1 has no IDs at all.

**Test.** `faults/run restarted-app-shows-an-update-again` shows it.

**Later.** The manual now counts an app without its folder as another phone, and the case checks an app that has one.

The expected failure `app-with-no-folder-shows-an-update-again` shows the bug as it was found.
