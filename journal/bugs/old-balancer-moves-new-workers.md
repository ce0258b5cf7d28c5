# Behind balancers of release 0.2, backends moved to a new secret too early

Status: fixed

The independent review of [replacing the secret](../replacing-the-secret.md) found it. The new file reached the backends and one of three balancers, and the other two left service.

**Cause.** A worker took any balancer's need of the new secret to mean that another worker had moved. One of release 0.2 needs it as soon as all its workers hold it.

**Fix.** That sign counts only from a later release.

**Test.** `an_older_balancers_need_of_the_new_secret_moves_no_worker`.
