# What a stream's answer is worth

**The problem.** Only `homing check` read a stream's settings, and backends believed any answer in its name. But a replicated stream of NATS 2.9 loses what it acknowledges, and a namesake's refusal looks like the stream's own.

| Option | Outcome |
|---|---|
| Go by the version of the backend's server | Wrong behind a leaf node, and for a stream with one replica. It is kept for a user who may not ask |
| Publish nothing until the stream is known | It makes a new permission vital, and an earlier design failed when nobody answered. Not built |
| **Ask beside the publishing, with the check's code** | Chosen |

A backend asks each minute, and every 3 s while the stream acknowledges nothing. The answer has no version, but 2.9.10's lacks the field `compression`, which came with 2.10. A refusal of this question raises no alert.
