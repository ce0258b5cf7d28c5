# A backend that had just started answered `revoked` for a revocation that lost to an older lift

Status: fixed

The independent test of dispatch found it. The backend's clock was a minute behind, and it stamped requests before it knew the earlier
stamps. The roll call counted every answer as agreement.

A backend stamps only when it has caught up, and by the fleet's clock. One that holds a contrary entry says so, and the answer is then
`unknown`. See [the order of revocations](../order-of-revocations.md). The cost is a retry for a request that meets a starting backend.

Test: `the_last_confirmed_revocation_or_lift_is_the_one_in_force_whatever_fails`, which fails without any one of the three.
