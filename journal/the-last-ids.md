# When a session may risk its last IDs

## The problem

Under a CPU quota, 17 of 366 simulated sessions ended with `OutOfIds`. The first guess was the vigil's 10 s without an ID, and it was wrong: all 17 ended between seconds 7 and 9 of the run.
Their phones made about four hard moves a second, and the full balancer answered none. Each session kept its last ID for a port that a handshake finds. It took a balancer's notice, which only turns the handshake away, for such a find.
In the traced one, the next move came 7 ms later, and left it with no ID and no path.

## The rule

After 17 moves with no new IDs, which is P9's 16 dead paths and the next, the last IDs go only to a path that has lasted. That is 0.5 s more for each further move, up to 5 s.
A bridge's opening takes none of them, since only the fleet's answer is a find.

These are the sessions that broke in that scenario, on seeds 1 to 9.

| Rule | Broken |
|---|---|
| cf46680e | 7, 2, 17, 12, 9, 1, 13, 10, 2 |
| The path must have lasted | 0, 0, 0, 0, 0, 0, 1, 0, 0. That one spent two IDs on each of 13 paths, one of them for a bridge. |
| That, and none for a bridge's opening | 0 on each, and on seeds 10 to 20 only one, on seed 16 |

On seed 16, a phone had made 19 unanswered moves. Its next path lasted the second that the rule asks for, and a handshake was answered there, so it took the last ID.
The full balancer had not answered that ID 355 ms later, when the phone moved again. That is the limit below, which P9 allows.

Two other designs were reasoned and not built. To ignore only notices would leave a true answer just before a move, which comes about one time in four at that rate.
To get IDs through a second session would remove the limit, but every backend would have to mint IDs for every other, against P5.

## What it costs

After more than 17 unanswered moves, a session returns up to 6 s after its phone has settled. A second session carries new work meanwhile.
A path that has lasted can still end in the one round trip that its ID needs, and no rule can know that. P9 allows the session to end then.
