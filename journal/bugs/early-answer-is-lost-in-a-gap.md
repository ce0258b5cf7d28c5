# An early answer is lost in a gap in coverage

Status: fixed

The independent test of the fixes for streams and silent sessions found it. With downloads filling the window, a service's answer was lost to its reset.

**Cause.** The relay took a stream with nothing in flight for one whose reader had no room.

**Fix.** It asks the transport whether the peer has room. Such a reset can now wait for 180 s.

**Test.** The case of this name.
