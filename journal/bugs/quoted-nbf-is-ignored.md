# A quoted `nbf` was ignored

**Found by** the independent test of logins.

**How it showed.** A token whose `nbf` was tomorrow's time in quotes got a receipt.

**Cause.** Any `nbf` that was not a number counted as 0.

**Fix.** Such a token is refused. So is one whose `iss` is a list, and a key whose `key_ops` is not for signatures is skipped.

**Test.** The fault case `quoted-nbf-is-ignored`.

**Cost.** Nothing measurable.
