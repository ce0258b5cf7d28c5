# A CSV with no request line in it is refused, in all three versions of HTTP

**Found by** the independent test of the fixes to the gateways.

Kind: a broken feature. Takes: plain use, with no key. **a895c637 does not have it** (played once).

Promise: G3. gateways.md lists what is refused, and this is none: it has no "request line".

Steps: post `date,ms,protocol\n2027/01/09,84,HTTP/1.1\n` to Node, which reads every body.

Expected it to arrive. The HTTP/1 and HTTP/2 connections are reset, and HTTP/3 gives 400.

It showed in 3 of 3 runs at 7fbf524d. The control, whose date has dashes: 0 of 2.

Cause: `smuggling.rs::Head::read` takes any line that has a slash and ends in `HTTP/x.y` for a request line, though it has no method and no blank. `Forgeries::end` then refuses the body unless an empty line follows.

**Fix.** A request line is now told by its words: a method, a target and a version, with blanks between. A line that has other words first, as a log's has, begins a head only if headers follow it.

**Test.** The case of this name, and `a_body_is_judged_alike_wherever_it_is_cut`.
