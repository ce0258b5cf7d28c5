# A quiet phone whose socket is killed twice in a second is left with none

Status: fixed

**Found by** the independent test of [the fix for a quiet phone's killed socket](killed-quiet-socket-holds-an-update.md).

**Promise.** `docs/library.md` says that the client replaces sockets that the system kills.

**How it showed.** `ss -K` killed a quiet app's socket, and then the one that replaced it. The next update took 18 to 20 s to be read, in each of six runs, and 0.02 s after one kill.
83efc869, which did not notice the first kill, took 15 s. An echo that the device itself began after the two kills took 0.16 s, and under 0.01 s with 83efc869.

**Cause.** `PathSockets::socket_died` renewed a path at most once a second, since each renewal costs a connection ID. It dropped a death that came sooner, so nothing happened until the phone next sent.

**Fix.** A death marks its path, and the driver renews a marked path once that second has ended. Any other fresh start of the path clears the mark. A system that kills every socket now costs an ID a second for as long as it does so.

**Test.** The case of this name.
