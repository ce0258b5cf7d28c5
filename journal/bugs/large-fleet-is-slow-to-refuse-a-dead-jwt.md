# A large fleet is slow to refuse a JWT whose key it never had

**Found by** the tester of the fixes to tokens. It is new since 0.3.0.

**How it showed.** 40 phones had unexpired tokens under a key that was withdrawn before the 40 backends started. After 20 s, 11 had not been refused, and so had not asked for a fresh token. In two runs of 30 s, two had not. Before the change below, all had an answer within 10 s.

**Cause.** [A fetch speaks only for the tokens that came before it](just-published-key-is-called-invalid.md), so a phone must meet one backend twice. Among 400 that takes about 25 tries, which are up to 4 s apart.

**Open.** No fix was tried. The change stays, since the bug that it fixed was a wrong answer and this one is a delay. A backend could hold the hello until its next fetch has ended, in place of sending the phone away.

**Test.** The expected failure of this name.
