# A header that was split across chunks forged a driver

**Found by** the independent test of logins.

**How it showed.** Behind nginx, a service took a body of Ann's for a request of Bob's.

**Cause.** The body was searched as it was framed, and nginx joined its chunks.

**Fix.** It is searched as it is decoded too, and a service can demand a signature instead. [No request follows a body](../no-request-follows-a-body.md) has the cost, and the options that were set aside.

**Test.** The cases `header-split-across-chunks-forges-a-driver` and `bodies-forge-signatures-behind-nginx`.
