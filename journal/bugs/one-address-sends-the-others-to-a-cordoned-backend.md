# One address makes a backend `full` for all the others

**Found by** the independent test of the fix for members.

**Kind:** sessions on the wrong backend. **It takes** one address that holds four fifths of `backend.max_sessions` on every ready backend.

The promise: a cordoned backend gets sessions only while no other is ready, and one address always leaves room for others.

Steps: one address holds 32 of a backend's 40 sessions, and four other addresses dial. Got: a cordoned backend takes all four, and the first answers `/ready` with 503. On a895c637 the first takes them and stays ready. By the code, an impaired backend is preferred too.

Cause: [a worker says `full` once it refuses any address](backend-behind-a-proxy-refuses-while-ready.md), and balancers rank that below cordoned and impaired.

**Open.** The earlier bug was worse, since phones were refused beside a healthy backend. A fix needs a heartbeat that names the refused address, or a state between ready and cordoned. The case of this name shows it, as an expected failure.
