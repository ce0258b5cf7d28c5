# An unread body reached another client

**Found by** the independent test of the gateways.

**How it showed.** Ann's form got a 401, and her password came back in the answer to Bob's next request.

**Cause.** All HTTP/3 sessions shared their connections to the service, and an empty send queue was taken to mean that a body had been read.

**Fix.** Each session has its own connections, and none is used again after a body. [No request follows a body](../no-request-follows-a-body.md) has the cost, and the options that were set aside.

**Test.** The cases `unread-body-reaches-another-client` and `bodies-pass-for-requests-at-real-servers`.

The cases `closing-service-loses-an-uploads-answer` and `honest-headers-fail-the-signature` check that honest requests to real servers still work.
