# The HTTP/3 gateway resets targets that services take

**Found by** [the independent test of the clients](http3-resets-ordinary-urls.md).

**Cause.** `h3` parses a path with the `http` crate, which refuses marks such as `>` and `"`.

**Fix.** The gateway takes the path out before `h3` sees it, and refuses only blanks, controls and bad UTF-8.
The responses that were listed with it, with many chunk extensions or `Transfer-Encoding: identity`, have passed since the gateway stopped using hyper.

**Test.** The case of this name, which covers all three.
