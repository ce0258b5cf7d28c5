# `homing up` said that it was serving with no node alive

Status: fixed

The independent test of the operator's tools found it. Another fleet's nodes answered `/ready` at the same addresses.

It binds each admin address before it starts that node.

It costs nothing that can be measured.

Test: `up_does_not_take_another_fleets_nodes_for_its_own`.
