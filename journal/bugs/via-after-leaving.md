# A `via` subject failed once the driver had left its backend

Status: fixed

The independent test of dispatch killed an app, whose old session then swallowed the updates. It also drained a backend, after which nobody
listened on the subject.

An update that came by `via` goes through the keeper if the session is silent or full. Backends subscribe to the subjects of the last 64 that they saw go,
in one queue group with the owner, so one that was only unheard repeats nothing. That costs NATS up to 64 subscriptions for each backend.
A subscription to every `via` subject would have sent each request twice.
`via_works_after_the_app_was_killed_and_came_back_elsewhere` and `via_works_after_its_backend_has_drained` show it.
