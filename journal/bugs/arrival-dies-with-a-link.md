# An arrival or a departure is lost if the link to NATS breaks under it

Status: fixed

It is what remains of [events lost in a cut of NATS](events-lost-in-a-nats-cut.md). Each arrival and departure is promised at most once, and programs count on that.
When a connection breaks after the event was written, the backend sees the same whether the event or the server's next word was lost. Sending it again repeats it in the second case, and
not sending it loses it in the first. Core NATS keeps nothing that could be asked afterwards. So it is counted as dropped, and leaves a gap in `number`.

A NATS server that is cut from its cluster takes an event and tells its own subscribers, and core NATS never passes it on later. Sending it again elsewhere would repeat it to those subscribers.

**Tests.** `faults/run arrival-dies-with-a-link` shows the first, and that the loss is counted. `faults/run cut-nats-server-keeps-events` shows the second.

**The final fix.** The proof assumed that an arrival comes at most once. With [named streams](../events.md) it may repeat, under one `Nats-Msg-Id`, so the backend keeps it like any other event. A server that is cut from its cluster acknowledges nothing for a stream. With no stream, its events are only called sent.
