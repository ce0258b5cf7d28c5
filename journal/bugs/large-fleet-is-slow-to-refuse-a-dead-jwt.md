# A large fleet is slow to refuse a JWT whose key it never had

**Found by** the tester of the fixes to tokens. It was never released.

**How it showed.** 40 phones had unexpired tokens under a key that was withdrawn before the 40 backends started. After 20 s, 11 had not been refused, and so had not asked for a fresh token. In two runs of 30 s, two had not. Before the change below, all had an answer within 10 s.

**Cause.** [A fetch speaks only for the tokens that came before it](just-published-key-is-called-invalid.md), so a phone must meet one backend twice. Among 400 that takes about 25 tries, which are up to 4 s apart.

**Fix.** The hello [waits for that fetch](../tokens-that-cannot-be-judged.md), so the first backend that a phone meets gives the answer.

**Tests.** The case of this name, and `one_fetch_refuses_every_token_that_no_key_fits_on_its_first_visit`.

**Cost.** Such a hello waits for up to 5 s and one fetch.
