# No request follows a body

## The problem

The gateways [guessed](named-services.md) whether a service had read a body, and searched bodies for lines that would do harm. Three independent cases beat the guesses, and in one a password reached another client in plain use.

## The rule

No client's bytes can become part of another request. Clients share no connection to a service, and an HTTP/1 request with a body is its connection's last.

| Option | Verdict |
|---|---|
| A pool for each session, and no more | It ends the leak, and leaves the forgery |
| No pool at all | Every `GET` would cost a connection. Each session keeps those that never carried a body. |
| Say `Connection: close` to both ends | Tried, and undone. Node dropped an upload that it had answered, Jetty framed its answers by the close so that a cut one looked whole, and gunicorn reset the end of a large answer. |
| Say it only to the app | A client that has a whole answer which closes may stop sending its body. |
| Say nothing, and reconnect for the app's next request | Chosen. It was first rejected because an idle stream would have no service to time it out. Keeping the spent connection until the next request answers that. |

## A body that is itself a request

Without `Connection: close`, Python's server runs an unread body that begins with a request line, though with no identity. The gateway cannot tell that server from Node, which must not be told to close.
To refuse all such bodies was tried, and broke a test of the release that sends one. So a head waits up to 250 ms for a body of up to 4 KiB, and says `close` only if that begins as a request.
Both then go in one write, which Node reads whole. A larger or later one is refused, which is loud where the header would lose it in silence. Chunks need none of this, since a chunk's size is no request line.
The fuzzed bodies of `fuzzed-bodies-pass-for-requests` showed that `GET` and any one word must count as a request line.

A server that reads part of a body and keeps its connection can still take the rest for a request with no identity. To refuse every request line would refuse the batches of OData and Google's APIs.

## Behind a proxy

nginx drops `Connection: close` and keeps its own connections, so none of that reaches the service. Only a value that no client can make helps there. The signature covers the method and the target,
because a body can end within a head, and so put its own request line before the next client's true headers. It takes a key that the service has, so it cannot be the default.
The key is one service's, so that no service can forge a request to another, and so that setting it says that this service checks it. Its bodies are then refused only [if they end within a header](bugs/signed-request-carries-anothers-headers.md).

Without a key the search stays, since the default would be less safe without it. It now reads the decoded body, HTTP/2's too, and refuses a body that ends within a head.

**What no gateway can do.** Behind such a proxy, a plain form that the server leaves unread still spoils the next request on the proxy's connection, whoever sent that.
The gateway sends and receives the same bytes for that form whether or not the server read it, and the same happens with no gateway at all. `proxy-joins-an-unread-form-to-the-next-request` is its expected failure.

## Cost

Each HTTP/1 request with a body takes a new connection to the service. Each HTTP/3 session has its own connections, which are reset after an idle second so that they hold no port.
Requests that an app pipelines behind a body wait for its answer.

## The independent reader's verdict

The argument about a plain form holds. But behind a proxy, the rest of a partly read body [can have the next client's identity](bugs/lenient-servers.md). The changed tests are as strict as before.

The cases `fuzzed-bodies-forge-identities-behind-nginx` and `fuzzed-bodies-forge-signatures-behind-nginx` send fuzzed bodies through nginx.
