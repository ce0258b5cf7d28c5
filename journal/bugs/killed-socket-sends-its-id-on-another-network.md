# A killed socket sends its ID on another network

**Found by** the fourth independent record: 14 of 226 mixes of trouble put an ID on a second port or link, each just after a socket was killed.

**Kind:** a security hole (privacy). It is in a895c637 too. **It takes** one killed socket, as `ss -K` (`SOCK_DESTROY`) does it on Linux, and then more than one packet to send, such as a photo.

The promises: B7 and P9, one ID is on one path, and P5, outsiders cannot link IDs. `docs/transport.md` says that "apps that must never be linked bind each path to its network", and `docs/library.md` that the client replaces sockets that the system kills.
The known issue about linking needs two networks with one address, or an unbound path.

**Steps and result.** An app's only path is bound to cellular, while Wi-Fi has the default route. The system kills the quiet socket, and the app queues a photo. The first packets of the photo leave by Wi-Fi, which the app never named, under the ID that cellular has been carrying.
The session then moves to a fresh socket and ID, and the photo arrives. It happened for 3 kills of 3 in each of 4 runs, and in neither of 2 controls. If the bound network has the default route, the old ID comes from a new port.

**Cause.** Linux aborts a UDP socket by disconnecting it, which drops its port and its `SO_BINDTODEVICE`, and reports `ECONNABORTED` once. The socket works again afterwards, unbound.
`Port::send` in `crates/homing/src/client/socket.rs` gets that error and marks the socket dead, but nothing reads the mark before the next send: `Driver::turn` sends its further runs on that socket before `bury` sees it. By the code, a failed run is also retried singly there, as if a size probe had been refused.
`strace` shows the failed `sendmsg`, and then the ones that succeed on the same descriptor.

**Fix.** `Port::send` sends nothing on a socket that is known to be dead. The kernel reports the abort to the first call after it, so no packet gets out in between.

**Not tried** on Android, whose networks are bound by a mark and not a device, or on iOS. There the new port may be all that shows.

**Test.** The case of this name.

**Cost.** One load of a flag for each send. The packets that are not sent count as lost, and go again on the fresh socket.

**An independent reading.** Sockets were killed at random for 40 s, amid photos. Before the fix, 16 IDs were seen on both networks after 82 kills. With it, none was seen on two ports after 94. But [a quiet phone did not notice the kill](killed-quiet-socket-holds-an-update.md).
In a second run of 92 kills, one ID also came from port 0 of the same network. That was probably a send that was inside the kernel as its socket died.
