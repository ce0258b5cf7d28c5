# A service that answers early loses the rest of an upload

**Found by** the independent review of the gateways' fixes. a895c637 did not have it.

**How it shows.** A Node service pipes a request to a file and answers 202 at once. Of 4 MB it stored 7 kB as an `http://` service and 16 kB over HTTP/3. The client saw the 202, and no error.

**Cause.** [A request with a body says `Connection: close`](../no-request-follows-a-body.md), so Node closes as soon as its response ends.

**Fix.** The service is no longer told to close. The gateway ends the connection itself, once the body is taken and the answer is whole. [The design](../no-request-follows-a-body.md) has the options and the cost.

**Test.** The case of this name, `early-answer-loses-the-rest-of-an-http3-upload` and `next-request-cuts-an-unread-upload`. `early-answer-stops-a-stock-clients-upload` tries Node's client.
