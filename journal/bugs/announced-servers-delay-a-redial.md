# Announced NATS servers delayed a redial, or were not used

Status: fixed

The independent test of the connectors found three faults around [the fix for TLS](tls-hides-announced-servers.md). All are in `homing-dispatch/src/nats/servers.rs`, and so are their tests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Five servers announced addresses that the backend could not reach. One reset connection cost 11 s without NATS, where release 0.2 took 0.1 s. | Every untried address came before the listed server, for 2 s each. | A round of tries has only one announced server that has never answered. | `announced_addresses_that_never_answer_take_turns_between_tries_of_the_listed_one` |
| A backend that listed its server by address, with TLS, used no announced address. | An address did not count as a name for a certificate. | An announced server must show a certificate for the listed address. | `an_announced_server_is_never_trusted_further_than_the_one_that_announced_it` |
| After a reconnection, a backend forgot the servers that had been announced by name. | The list from before TLS, without its names, replaced the whole one. | With TLS, a list with no name erases none. | `a_list_from_before_tls_erases_no_name` |

The finder's script for the third also failed when the backend had simply moved to the second server. A copy that keeps it from there fails without the fix, and passes with it.

**Cost.** A redial can still wait 2 s for one hidden address. If the listed servers are silent and only some announced ones can be reached, finding one takes longer, since the listed ones are tried in between.
