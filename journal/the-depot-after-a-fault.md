# The depot after a fault

## The question for a whole machine

Ten cores hold about 67,000 phones. Does the depot of 187,500 phones, which never recovered from killed backends, still fail once the benchmark's own faults are mended, and by which loop?
Its backends had 15,625 phones each, and one ledger and one relay served them all, so a smaller depot cannot say. One guest of 32 cores answers it.
