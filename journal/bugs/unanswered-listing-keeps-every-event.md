# With no stream at all, a backend kept every event if JetStream never answered its listing

Status: fixed

The independent test of the replay to streams found it. JetStream was off for the backends' account, which had a leaf node, so NATS left the listing unanswered. Drains took 30 s, and phones sent their pings again. No release has it.

**Cause.** Only an answer ended the belief that any event may have a stream.

**Fix.** A backend that has never had a listing gives that belief up after six questions in a row with no answer, which take 30 s, and logs it. It goes on asking.
An error counts as an answer, so a JetStream that has no leader is still waited for.

**Test.** `faults/run unanswered-listing-keeps-events`.

**Cost.** A backend that starts while JetStream is wholly silent for 30 s keeps nothing for its streams until it is heard.
