# One address makes a backend `full` for all the others

**Found by** the independent test of the fix for members.

**Kind:** sessions on the wrong backend. **It takes** one address that holds four fifths of `backend.max_sessions` on every ready backend.

The promise: a cordoned backend gets sessions only while no other is ready, and one address always leaves room for others.

Steps: one address holds 32 of a backend's 40 sessions, and four other addresses dial. Got: a cordoned backend takes all four, and the first answers `/ready` with 503. On a895c637 the first takes them and stays ready. By the code, an impaired backend is preferred too.

**Cause.** [A worker said `full` once it refused any address](backend-behind-a-proxy-refuses-while-ready.md), and balancers rank that below cordoned and impaired.

**Fix.** `full` again means that a worker refuses every address. Heartbeats have a bit for one that refuses some, and balancers rank it after the other ready workers and before the cordoned ones. A balancer of 0.3.0 ignores the bit.

**Test.** The case of this name.

**Cost.** If every ready worker refuses an address, it is refused and does not go to a cordoned backend, as in 0.3.0. Behind a proxy that rewrites addresses, that is every phone's.

**An independent reading.** The test of an older heartbeat cuts five more bytes, which are the new field's, so it is as strict as before.
The fix [made impaired backends send phones to a worker that refused them](impaired-backend-sends-phones-to-one-that-refuses.md), which is mended.
If every backend refuses a proxy's address, `homing status` and `/ready` still say `ready`, and only the count of `overloaded` drops shows it.
