# A node that drained on SIGTERM dropped SIGHUP

Status: fixed

The independent test of the operator's tools found it. It held up a change of secret for as long as it drained. The wait for a second signal threw
reloads away.

That wait serves them.

It costs nothing that can be measured.

Test: `a_node_reloads_while_it_drains`.
