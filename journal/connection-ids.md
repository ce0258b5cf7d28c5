# The connection ID

## The problem

Any balancer must find a session's backend from the ID alone, with a fifth of the backends restarting every hour and
the key changing daily. Outsiders must not read, link or forge IDs, and 500,000 packets a second may be an attacker's.

## What others do

From QUIC-LB (draft 21) and the sources or manuals of the systems named.

| System | ID | When the balancer does not know the server |
|---|---|---|
| Katran with mvfst | Plain host number | Hashes the packet to some backend, which answers with a reset |
| AWS's network load balancer | A registered server ID, optionally encrypted | Drops it |
| nginx's `quic_bpf`, udpgrm | A plain socket cookie, on one host | Hashes it, or treats it as new |
| QUIC-LB | An encrypted server ID and nonce, with no authenticity | Must fall back to a hash of the addresses |

All of them map a number to a server through a table, and a table can be stale. None can tell a forgery or a wrong key
from a server that it has not heard of.

## Options

| Option | Length | AES calls | Random IDs that route | Why it lost |
|---|---|---|---|---|
| Two-byte server number, four-pass cipher | 7 up | 3 or 4 | 0.6% with 400 servers: 3,050 a second under attack | A stale table, and a key that is a week old misroutes |
| Sparse eight-byte server number, single pass | 17 | 1 | 400 in 2^64 | Still needs the table |
| An address, plus a separate tag | 21 up | 2 | As the tag | Over QUIC's limit of 20 bytes unless the nonce shrinks, and not QUIC-LB |
| **The worker's address and two zero bytes, single pass** | 17 | 1 | 1 in 2^40 for each key, with a /16 and 256 ports | |

The address makes the table unnecessary. The zero bytes and the range stand in for a tag. That is also what lets a
balancer try a label's next key: the wrong one fails, so it cannot misroute. Decoding takes 2 to 15 ns in user space,
against thousands for a packet's trip through a socket.

The price is that forgery gets easier as the backend range grows, and that there can be no NAT inside the fleet.

## Details that matter

- **The nonce is an incarnation and a counter.** QUIC-LB says nothing of counters across restarts, and random four-byte
  nonces would repeat in about 15 minutes at 75 IDs a second. A random incarnation needs no disk or clock.
- **The first byte is outside the cipher.** If its length bits were ignored, 32 spellings of a live ID would decode
  alike, and a worker that found no session under one might disclose the live reset token. Only one spelling is valid.
- **Four keys, not one, may be tried**: two epochs under two secrets. That makes forgery four times as likely. Of 10^9
  random IDs with a well-formed first byte, 0.004 should route, and none did.

## The tunnel's MAC

A MAC over the whole packet would make the kernel program read every byte. Covering the header, the length and 24
bytes of payload ties the addresses to one ID and some of its ciphertext, and QUIC authenticates the rest. SipHash-2-4
takes 17 ns for 32 bytes in user space and 61 ns in BPF, and needs no tables. SipHash-1-3 would have saved 11 of 24
rounds, but it is not meant as a MAC.

## IDs at the edges of a move

- **A retirement can overtake a move** (seed 6094866). A rotation retired the ID of a path that was being validated, a raced copy of the retirement
  arrived first, and the move's packets were dropped: half a second lost. A spent block of IDs now stays listed for 1 s. Its key is given up at
  once, since keeping that too would add a second to every rotation that waits. A listed ID draws no reset, so no token is disclosed sooner.
- **An answer need not bring IDs** (seed 6040647). Through a 9 s outage a phone spent its pool on new paths. The first answer came on its active path,
  which had rebound, and held only a challenge. The next move ended the session. Only a padded challenge brings IDs to an address that is not
  validated, so a client that is short of them now sends one at each probe timeout. Padding every packet while short would close the remaining
  window, in which new data gets through before a probe. But a client is short for good if its server keeps a small pool.
- **An abandoned handshake can hold a key for 180 s.** A phone that loses its path after its Finished, and before HANDSHAKE_DONE, dials again and
  leaves a session behind. Ending sessions that have sent no 1-RTT packet after 10 s would break P3: the server cannot tell that phone from one that read
  HANDSHAKE_DONE and then lost coverage. A close from the new path would break P9, unless the handshake brought a spare ID, and it could still be lost.
  Any phone that vanishes holds its key as long, so we left it.
