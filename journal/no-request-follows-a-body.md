# No request follows a body

## The problem

The gateways [guessed](named-services.md) whether a service had read a body, and searched bodies for lines that would do harm. Three independent cases beat the guesses, and in one a password reached another client in plain use.

## The rule

No client's bytes can become part of another request. Clients share no connection to a service, and an HTTP/1 request with a body is its connection's last.

| Option | Verdict |
|---|---|
| A pool for each session, and no more | It ends the leak, and leaves the forgery |
| No pool at all | Every `GET` would cost a connection. Each session keeps those that never carried a body. |
| Close after a body, and tell only the service | The app's next `POST` would race the close. So the response says it too, and the stream ends with it. |
| Reconnect to the service behind the app's back | An app's stream would then idle with no service to time it out. A new stream costs no round trip, so there is little to gain. |

A server that is told to close no longer waits for the rest of a body that it has answered. A client that writes before it reads then lost its answer, so the gateway takes the rest itself, for 30 s as nginx does.

## Behind a proxy

nginx drops `Connection: close` and keeps its own connections, so none of that reaches the service. Only a value that no client can make helps there. The signature covers the method and the target,
because a body can end within a head, and so put its own request line before the next client's true headers. It takes a key that the service has, so it cannot be the default.
The key is one service's, so that no service can forge a request to another, and so that setting it says that this service checks it. Its bodies are then not searched, and none is refused.

Without a key the search stays, since the default would be less safe without it. It now reads the decoded body, HTTP/2's too, and refuses a body that ends within a head.

**What no gateway can do.** Behind such a proxy, a plain form that the server leaves unread still spoils the next request on the proxy's connection, whoever sent that.
The gateway sends and receives the same bytes for that form whether or not the server read it, and the same happens with no gateway at all.

## Cost

Each HTTP/1 request with a body takes a new connection to the service, and on a named service a new stream. Each HTTP/3 session has its own connections, which are reset after an idle second so that they hold no port.
Requests that an app pipelines behind a body are dropped, and it must send them again, as after any `Connection: close`.
