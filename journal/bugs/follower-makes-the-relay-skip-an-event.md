# A request to `homing.photos` made the relay pass over an event

Status: fixed

**Found by** a model's test of the connectors, on cf46680e.

It breaks the order of one driver's events, with no fault. While two programs polled `homing.photos` on PostgreSQL, about one event in 700 was held back until traffic stopped, and was then saved out of order.

**Cause.** `ReadEvents` selected the page and then the cursor, and PostgreSQL gives each statement its own snapshot. An idle relay takes no lock, so another backend could number an event between the two. The page was empty while the cursor had risen, and the relay moved on to the cursor. The simulations run on SQLite, where scripts never interleave.

**Fix.** One statement reads both, so every reader gets a page and a cursor of one moment.
Reading the cursor first would have cured the relay. But a trim between the two would then hide a gap from a program that fetches, which relies on the cursor to learn of it.

**Cost.** None is known. It is one statement fewer.

**Test.** The case of this name holds the relay's read in PostgreSQL while another backend numbers an event.
