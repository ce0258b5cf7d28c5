# The app names its claim

**The problem.** A JWT can hold a driver's name in any claim, and only the fleet's settings said which one counts. With no coverage, a folder took a colleague's JWT whose `depot` was its owner's name, and stored his photos as hers.
`colleagues-jwt-passes-before-any-session` showed it.

| Option | Outcome |
|---|---|
| Learn the claim from accepted tokens and from message 23, and wait 5 s for a verdict | It was built first, in 118 lines and three states of doubt. A folder with no session has nothing to learn from. |
| Refuse photos until a backend has spoken | A new phone with no coverage could take no photo. |
| **The app states the claim, by default `sub`** | Chosen. Whose a JWT is becomes a function of the token alone. |

The claim was first a field of the bindings' `Settings`. That broke every Rust program that builds the record in full, as a field of `ClientOptions` would have, so it is a second constructor, `with_claim`.

**The cost.** An app of a fleet with another claim must name it. Otherwise its first token fails with `OtherClaim`, which gives that remedy. A colleague's JWT that has the driver's name in some claim looks the same, and gets the same error.
Backends still send messages 22 and 23 for apps of cf46680e, and today's client ignores both.
