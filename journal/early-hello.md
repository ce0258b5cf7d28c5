# The hello goes with the handshake's last flight

**The problem.** A phone waited for HANDSHAKE_DONE before it spoke, so `scenarios/fades/cold-start.toml` took 3.00 round trips to its first update. It now takes 2.00.

**The choice.** Announcing the session earlier was the smaller change, but a session cannot move until it is confirmed. So the dialer is as it was, and the application may
write on a handshake whose TLS is complete. Only a phone with no session does so: a second handshake is often given up, and its hello would draw updates away from the first session.

**Two things went wrong.**

- A backend refused a bad token before it had sent HANDSHAKE_DONE. The phone took that for a failed dial, and never told the app. An application's close now confirms the handshake, as a stream's bytes do.
- The IDs filled the packet that confirms, and the welcome followed in a second one. Behind a flooded link that one was mostly lost: 42 of 109 connected phones had their welcome, where 117 of 131 had before.
  The IDs now leave 80 bytes. Before that, 2 of 34 seeds of the flood in `tests/floods.rs` let few phones in, against none without the early hello. Their cause was not found, and none of 30 has done so since.
