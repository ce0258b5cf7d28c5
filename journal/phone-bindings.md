# The library for Kotlin and Swift

## Shape

The application reports networks by name and preference to one `Networks` object, and the library works out which is
active and which is the standby. Passing the Rust client's calls through instead would have made every app repeat that
bookkeeping, in callbacks that arrive in any order.

Calls are polled on the caller's thread, inside the context of one background runtime. Running each as a task was
rejected: a cancelled `nextUpdate` could then take an update, report it as read and drop it. Two exceptions remain.

- Waits on the client's events do run as tasks. They are woken under the client's lock, and Kotlin may resume a caller there.
- The first poll does nothing. UniFFI's Kotlin polls once even in a coroutine that is cancelled already, which a
  reading of its template showed after the first version had passed its tests.

Swift's bindings cannot cancel a call at all, so `shutdown()` ends every waiting call.

Android's verifier needs JNI and a Gradle component, neither of which could be tried. The library reads the system's
folder of roots there, and uses the platform's verifier elsewhere.

## An idle hour

| | Wake-ups | Datagrams out, in | IP bytes |
|---|--:|--:|--:|
| One network: 240 s, scaled | 990 | 180, 180 | 21,780 |
| The same, with the timer moved past each spent probe timeout: 600 s, scaled | 966 | 180, 180 | 21,792 |
| With a standby: 240 s, scaled | 2,115 | 900, 420 | 100,740 |
| The same, with the timer moved: 600 s, scaled | 2,088 | 918, 420 | 101,244 |

The floor for one network is two wake-ups for each keep-alive, 360 an hour. The guess was that the spent probe timeout
caused one of the other three and a half. Moving the timer gained under 3%, and was taken out. The rest was not traced;
tokio's timer wheel, which steps down through its levels, is the likely cause. The radio wakes only for datagrams.

The standby costs four times the traffic of the session itself, and wakes the second radio every 15 s. It is on by
default because it is the only way off a silent Wi-Fi, and `Networks(standby = false)` turns it off.
