# A key with an empty `key_ops` was skipped

**Found by** the independent test of the clients. It was never released.

**How it showed.** The set's key had `"key_ops": []`, and all its tokens were called invalid. By its code, a895c637 accepts them, since it does not read that member.

**Cause.** [The check of `key_ops`](quoted-nbf-is-ignored.md) took an empty list for one that forbids signatures. An empty `use` or `alg` had that effect in a895c637 too.

**Fix.** A member that is empty counts as absent.

**Test.** `an_empty_member_says_nothing_of_a_keys_use`.

**Cost.** None.
