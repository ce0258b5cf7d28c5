# A gateway's answer lets a backend keep a withdrawn token key for good

**Found by** the independent test of the fix for reloads.

**Kind:** a security hole. **It takes** a backend that missed a replacement, a backend with no courier, and a short pause of the one that withdrew the key.

The promise, M7: removing a token key ends its tokens' use.

Steps: the one that withdrew the key is paused for 3 s as the stale one starts. Got: the stale one is still `ready` 25 s later. Without the gateway it stays out.

Cause: any answer ended the asking, even the error with which a gateway or an earlier release answers.

**Fix.** Only an account of keys ends it. A backend to which all answer, and none with an account, counts as alone, and asks for 10 s.

**Test.** The case of this name.
