# One driver makes a backend hold 1.9 GB, by beginning items that have many short headers

**Found by** the independent test of stress and hostile input.

**Kind:** security. **It takes** a hostile peer.

**Promise.** P11: "No peer can use up a node's memory." docs/overload.md: "`backend.memory_mib` bounds what peers can make a backend hold", and one driver gets a quarter.

**Steps.** One worker has the default 512 MiB. One driver opens 550 sessions. On each it sends the headings of 96 items, and no body. Each has 192 headers with short names and empty values, which is within the 1,024 bytes.

**Expected:** under twice the budget and the store's 256 MiB, which is 1,281 MiB. **Got:** the backend goes from 20 to 1,897 MiB, for 55 MB sent. `homing_buffered_bytes` shows 92 MiB, and no session is closed. At that ratio the driver's quarter allows 2.6 GB.

**How often.** 4 of 4. The control, with the same bytes as one header, 0 of 3. It reached 285 MiB, with the same 92 counted.

**Cause.** Each open item keeps its headers as a map of strings, twice: in its `Body` (crates/homing-courier/src/protocol/upload.rs:31), and in the store's job (server/clerk.rs:129). An open item then takes about 37 kB. `set_application_bytes` (protocol/backend.rs:694) counts nothing of uploads. The limit of 256 unfinished photos counts only those that have a spool.

**Elsewhere.** Whole small items that wait behind an unfinished one may keep their bodies uncounted too. That was not run.

**Fix.** A session is charged for what each open item holds beyond a plain photo: every copy of its headers, its lists of streams, a heading that is still arriving, and a whole item's write with a small one's body (`Upload::held_bytes`).
That counts as memory which no waiting frees. As bytes on their way, it could have made memory short, and so held back the very upload that the others wait for.

**Not chosen.** Keeping headers encoded would save memory, but `Headers::as_map` is public, and the charge is needed either way.

**Test.** The case `items-headers-take-gigabytes`.
