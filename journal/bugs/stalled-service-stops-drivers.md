# A gateway's stalled service stops drivers

Status: fixed

The independent test of the memory fixes found it. Anonymous clients uploaded to a service that did not read. Over TCP forwarding no driver was heard for 170 s, and over HTTP/3 no photo finished in 30 s.

Gateways' clients could fill the worker up to the limits at which it refuses everyone's bytes.

Now all but modest clients are stopped an eighth of the budget earlier once closed sessions hold memory, and what gateways hold counts as one budget at most against other accounts.

The test is `what_gateways_clients_hold_and_leave_stops_no_driver_and_no_modest_client`. The cost is that a worker whose application also keeps other closed sessions can hold up to two budgets.
