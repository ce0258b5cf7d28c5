# With 9 kB of requests, one driver makes a backend hold a gigabyte, by resuming a large stored photo with a size of one byte

**Found by** the independent test of the ledger.

**Kind:** security. **It takes** a hostile peer.

The promises: P11, "No peer can use up a node's memory." And docs/photo-store.md: "A backend writes up to 256 photos at once, from 256 MiB of memory. One driver gets 16 of those writes and 36 MiB".

Steps: a driver stores one photo of 32 MB. It then opens 48 streams. Each has only a heading for the same delivery, with a size of 1, a resumption after 1 byte, any draft, and the stored photo's digest.

Expected: the backend stays under twice `memory_mib` and the store's 256 MiB, which is 384 MiB here. Got: its peak went from 20 to 993 MiB in a second, for 8,903 bytes sent with the handshake. It costs no quota, and can be repeated on every backend at once. By the code, 16 drivers take 16 GB.

It showed in 4 of 4 runs, with peaks of 831 to 1,047 MiB. The control, with an unknown digest, showed it in 0 of 4.

Cause: crates/homing-store/src/upload.rs:258 reserves memory by the offset that the phone states. With no pieces, `complete` (drafts.rs:59) takes the stored photo as a piece, and `join` reads all of it (drafts.rs:91). `Shelf::get` (shelf.rs:155) then holds it twice. Sixteen such reads run at once for each driver.

Each heading also makes the backend read 32 MB from the store. Honest resumptions hold their photo three times, where one is reserved.

Fix: refuse a stored copy whose size is not the heading's, before reading it. Read only the range that is needed, into one buffer.

**Fix.** A stored copy is read only if it has the size that the phone gave, for which memory was set aside. It is read into one buffer, which is copied only if less than half is needed.
Pieces had the same flaw, since eight of 1 MiB were read at once for an offset of one byte. Now only as many are read at once as the offset pays for, and a resumption sets aside one piece at least.

**Cost.** A resumption of fewer than eight pieces may read them in one more round.

**Test.** The case `tiny-resumptions-take-gigabytes`.
