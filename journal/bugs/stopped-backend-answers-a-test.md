# A backend that a test had just stopped still answered

Status: fixed

**Found by** a model that repeated the step `dispatch` on busy cores.

**How it showed.** `a_topic_reaches_its_members_once_and_names_those_who_have_not_read_it` got a whole answer with one backend stopped, in 8 runs of 60 with no other provocation.

**Cause.** `kill` returns before `SIGSTOP` has taken effect. A process's other threads run on until the one that takes the signal gets a core, and dispatch's thread answered in that time. The answer was true.

**Fix.** The three tests of dispatch that rely on a backend being still at once now wait until each of its threads has stopped. Their assertions are the same.

**Test.** Beside those runs, the mended test failed none of 60.
