# A retried update shows twice if an app with no folder has restarted

Status: open

It was found by reading what a phone remembers. An app shows an update and is killed before its answer leaves. The retry goes to its next run, which shows the update again.

**Cause.** Without a folder, the IDs that were read die with the app.

**What is impossible: exactly once.** In one history the app is killed just before it shows the update, and in another just after. Nothing has left the phone in between, and it has nowhere to write.
So the next run and every backend see the same in both, and must show it again in the second or lose it in the first.

**What is a choice: at most once.** This file first claimed that no fix exists, and an independent reader showed that the argument does not go so far. A backend could commit each update's ID and the app's run before it sends,
and answer `unknown` for any other run. It could also remember what was answered `read`, which is the easier history that the expected failure plays. Neither was built. The first costs a commit for each update to such an app,
stops its updates while the ledger is away, and needs apps to say that they have no folder, which no released one does. The second holds only until a backend restarts or the driver moves. A folder is that record, on the phone.

**Test.** `faults/run restarted-app-shows-an-update-again` shows it.

**Later.** The manual now counts an app without its folder as another phone, and the case checks an app that has one.

The expected failure `app-with-no-folder-shows-an-update-again` shows the bug as it was found.

**A second independent reading.** The two histories do rule out exactly once, and the file now claims no more.
