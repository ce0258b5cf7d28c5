# A backend heard nothing more after NATS had refused its subscriptions for a while

Status: fixed

The independent test of the clients and connectors found it. The permission was mended, and the backend still answered no request and published no event.

**Cause.** A server ends a subscription that it refuses, and keeps the connection. The client subscribed again only on a new connection.

**Fix.** It asks for each refused subscription again every second, until the server stops refusing it.

**Test.** `faults/run mended-right-leaves-a-backend-deaf`.

**Cost.** Each try is logged, and counts as `denied`.

**Rejected.** Dialling again would renew them too, but one lasting refusal would then break the link for every other subject.
