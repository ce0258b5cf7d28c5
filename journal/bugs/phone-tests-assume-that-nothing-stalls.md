# Parts of the phones' tests assumed that no thread stands still

Status: fixed

**Found by** a model that read the scripts of the step `phone` for races. The product did not change.

| Script | The race | The fix |
|---|---|---|
| `services.py` | With a refused token, a connection had to fail by that before its timeout of 50 ms. The refusal comes from the library's thread. | With limits of 20 s it must fail by the refusal. With the old limits it must do so in one of five tries. |
| `services.py` | The Swift app cancelled a request 200 ms after it had asked for it to be started. One that had not started by then would never end. | The 200 ms count from the start. |
| `restarts.py` | An app hears `Replaced` only if the old session is open when it reads its events, and a drain closed that within 200 to 400 ms. With the reader held for 800 ms, it failed 3 runs of 3. | A long poll keeps the session open until the app has spoken, and those runs passed. The count that is demanded is the same. |
| `kills.py` | It asked once for the link's state after a move, though the phone may have moved again. | A different network must be followed by word of a move, and then it asks again. |
| `kills.py` | The fleet had to have been heard within 2 s, however late the script asked. | It must have been heard since the update was sent. |
| `kills.py` | A request to dispatch that got no answer ended the script. | It counts as `unknown` if a backend has died since the last answer. |
| All | They took the last session that the app had told of, which could be that of an earlier run. | They wait for one of the latest run. |

Only the race of `restarts.py` was forced. An independent reading found the first cures of the refusal and of the missing answer looser, and gave these forms.

The JVMs also share no file of counters now, since those in different sandboxes can have the same process ID.

**What stays.** An update must still be read within 5 s and a request answered within OkHttp's 10 s, and a hung backend's requests must fail within 8 s.
