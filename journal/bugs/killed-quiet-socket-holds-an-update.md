# A quiet phone does not notice that its socket was killed

**Found by** the independent test of [the fix for killed sockets](killed-socket-sends-its-id-on-another-network.md).

**How it showed.** `ss -K` killed a quiet app's socket, 4 s after its last packet. The next update took 15.5 s to be read, in each of four tries, and 0.01 s with no kill. With a warm standby whose socket was killed too, it took 4.5 s.
`docs/library.md` says that the client replaces sockets that the system kills.

**Cause.** Linux takes the socket's port away, and signals only `EPOLLERR`, which wakes no reader in Tokio. So the client learned of it from its next send, which may be a keep-alive 20 s later.

**Fix.** Each socket also waits for errors, and takes them. One that only this device can have caused marks the socket dead, as it does in a send. The update now takes 0.01 s.

**Test.** The case of this name, whose update takes 17 s without the fix.

**Cost.** Two allocations for each socket, and one more poll for each of its reads. An ICMP error now wakes the client, which still ignores it.

**An independent reading** found that [a second kill within a second](socket-killed-twice-holds-an-update.md) still holds an update.
A quiet app used no processor time after a kill, after forty kills, or after 2 s of ICMP refusals, and the refusals did not cost it its socket. It noticed a kill that came while it was stopped.
