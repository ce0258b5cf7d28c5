# Updates that follow `via` go on reaching a driver's older phone

Status: open

The independent test of dispatch's second fixes found it. A driver has two phones on two backends, and the dispatcher follows `via`. After one gap of
1.5 s on the newer phone, or if that phone arrived later, every update is `read` by the older one alone. The plain subject reaches the newer. Release
0.2.0 does the same.

A push by `via` asks the driver's keeper only when it fails, and every `read` renews the `via`. The fix that is left to try is to give no `via` for a
`read` that passed over a newer session, and to have the keeper tell a backend that its session is not the newest.

No case shows it yet.
