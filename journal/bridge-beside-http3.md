# A bridge beside the HTTP/3 gateway

## The problem

Web clients race QUIC with TCP, and `homing up` has a bridge on the gateway's TCP port. When UDP was lost for 0.5 s, Chromium finished TLS with the bridge first, and took its 400 for the service's answer.
In `bridge-answers-in-the-services-place`, its posts failed.

## Options

| Option | Verdict |
|---|---|
| Serve HTTP over TCP there | It is the whole remedy, since it also serves networks without UDP. It is not built. |
| Close with no answer | No answer is wrong, but the request still fails, since a client has chosen TCP once TLS is done. |
| Refuse a hello that offers HTTP/2 | It passed in a trial. But an inspecting proxy's hello looks the same, and the phones behind one have no other way in. |
| Answer 421, or redirect | Not tried. Clients that retry these at all would meet the bridge again. |
| Close with no answer, and answer such a hello late | Chosen. QUIC's first three tries end after 3 s, so the hello waits 3.5 s and until the next tick. |

Only a bridge whose settings have `[http3]` waits, and only a request that names the bridge's subprotocol ever gets a status.

## Cost

A phone behind a proxy that offers HTTP/2 waits about 4 s for each new connection to such a bridge. A client that races without offering HTTP/2, or that loses UDP for longer, gets a closed connection.
A request of over 4 kB no longer gets a 431, and shows only in `homing_bridge_closed_total`.

## A drain's two GOAWAYs

A drain lost requests for a like reason: Firefox and quic-go send no POST twice. The one GOAWAY named the last request, so whatever was on its way was refused.
Now the first names the largest ID, and the real one follows a second after that has been acknowledged, plus as long as that took (RFC 9114 §5.2). A session closes one round trip later than it did, or 0.1 s at least.
