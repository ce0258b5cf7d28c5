# The phones' packages said "connected on wifi" of a session on cellular

Status: fixed

**Found by** a model that read the phones' scripts for races, and then forced this one.

**How it showed.** With Wi-Fi silent, the standby's handshake won. The Swift app printed `connected … on wifi`, while `linkState` said cellular. A late answer can have the same effect.
The scripts take that event for the phone's place, so one that then cut the Wi-Fi would wait in vain for a move to cellular.

**Cause.** `LinkEvent.Connected` named the network that the app had chosen, and not the session's own.

**Fix.** It names the network of `linkState`. If the session has ended before the app reads the event, it names the chosen one as before. It costs nothing.

**Test.** `a_session_that_began_on_the_standby_is_said_to_be_there` fails without the fix.
`job.py` demanded that the first event name Wi-Fi, which only showed that Wi-Fi was chosen. It now demands that the session come to Wi-Fi.
