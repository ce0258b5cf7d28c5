# A company's own tokens

**The problem.** The trial of a real app had to write a service that exchanged its JWTs for Homing's tokens, and that service needed the fleet's key. Even the smallest RS256 token was over the hello's 512 bytes.

**The phone must know its driver,** because receipts and folders are bound to the name, but only the backend's settings say which claim holds it.

| Option | Outcome |
|---|---|
| Repeat the claim's name in each app | Two settings that must agree, and a wrong one stores photos under another name |
| The welcome names the driver | An app that is offline could not tell that another driver has logged in |
| **The phone looks for its driver's name among the claims, and tells the backend whom it took the token for** | Chosen. The guess needs no setting, and the backend refuses a wrong one. |

**A key that is newer than the backend's set.** Refusing its tokens would fail every login for minutes after a rotation, and holding the session would make the protocol wait for I/O.
So the session is closed as busy, the phone comes again, and the backend fetches. My first rule refused the token if the set was under 5 s old. That is wrong both ways: the key may be newer still, and a phone
that backs off for longer would never be refused. So the backend remembers which keys it has sought in vain.

**A withdrawn key at first closed no session,** because providers drop keys while tokens live. But whoever has a leaked key picks the driver and the expiry, so [it now does](who-may-be-served.md).

**The saved keys are used only after a fetch has failed,** so an old disk does not bring back a withdrawn key while the provider is up.

The hello's limit rises only where JWTs are set up, since a session that has not logged in may hold that much.
