# Datagrams that do not fit in the tunnel

## The problem

The tunnel adds 50 bytes, and its sockets forbade fragments. A backend offered to take 1,472 bytes, so a client that was set to send 1,452 never connected on a network with an MTU of 1,500. Clients that probe for their size were unharmed.

## The options

| Option | Why not alone |
|---|---|
| Offer 1,400 bytes | A first flight leaves before its client has read the offer, aioquic ignores the offer, and an overlay carries less. |
| Let the tunnel fragment | Every probe would then pass. Each full packet of an upload would go in two parts for good, outside XDP and outside any run. |
| Both, with an offer that follows the MTU | Chosen |

A worker reads the MTU of its tunnel's interface when it starts. It offers and sends what fits, between 1,200 and 1,400 bytes. Whatever is still too long goes in fragments, by the route's MTU, which ICMP may lower.
The kernel program already leaves such packets, and fragments, to the sockets. The public sockets still never fragment.

## What it costs

A hop between two nodes that is narrower than the worker's interface now carries fragments, where probes used to settle on a smaller size. That is slower, and an operator cures it by giving the interface the true MTU.
A server with no fleet offers 1,400 bytes too, which is 4% less than quinn would find.
