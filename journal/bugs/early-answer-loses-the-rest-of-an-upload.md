# A service that answers early loses the rest of an upload

**Found by** the independent review of the gateways' fixes. It is open, and a895c637 did not have it.

**How it shows.** A Node service pipes a request to a file and answers 202 at once. Of 4 MB it stored 7 kB as an `http://` service and 16 kB over HTTP/3. The client saw the 202, and no error.

**Cause.** [A request with a body says `Connection: close`](../no-request-follows-a-body.md), so Node closes as soon as its response ends.

**Why it is open.** The gateway sends the head before it knows what the service will do with the body.

| Option | Verdict |
|---|---|
| Leave the header out | Python's server again takes an unread body for a request, and only the search or a signature stops a forged identity |
| Leave it out for a service with a key | The default still loses uploads, and a key that is set for this alone turns off both defences |
| Fail the stream when the service closes early | Node closes alike whether or not it wanted the body, so `closing-service-loses-an-uploads-answer` comes back. Bytes that the kernel had taken are still lost unseen |
| Hold the whole body first | It takes memory without bound, and Node still closes before it has read a large one |

**Test.** The fault cases `early-answer-loses-the-rest-of-an-upload` and `early-answer-loses-the-rest-of-an-http3-upload`.
