# A ping stays on its phone until its next owner has it

## The problem

QUIC's acknowledgement confirmed a ping. The backend could still lose it, so the phone kept confirmed pings for a while, the backend counted
what its observer had taken, passed and dropped, and it asked again for ranges that it doubted. That took 314 lines, and still lost 5,447 of
39,375 confirmed pings when a zone was cut off. A phone that was full dropped its oldest ping, and told only a caller who was waiting for it.

## The rule

The backend's application gets a ticket with each ping, and settles it as saved, sent or refused. The phone keeps the ping until it hears that word.
A ticket that is dropped gives the ping back. The session then takes no later ping until the phone has gone back to that one, so a backlog
waits on two million phones and not in 400 backends, and it stays in order. A full phone refuses the newest ping, with an error.

## What the word costs

A word is stream data, so the phone must acknowledge it. These are the phone's datagrams for 60 pings, ten seconds apart, on the virtual clock
(`an_awaited_outcome_takes_one_round_trip_and_the_others_seldom_take_a_packet`).

| The word goes | Datagrams for the pings | |
|---|--:|---|
| Never, as when the acknowledgement confirmed | 60 | The floor |
| For each ping | 120 | By count, not run. It is what `ping_confirmed` pays. |
| With the acknowledgement of a ping 25 s later, or alone after 45 s | 79 | As the old relay did |
| Also with any update, with one every ten seconds | 60 | The update's answer carries the acknowledgement. |

The target has 333,000 updates a second beside 200,000 pings, so most words are free. Only a caller who waits pays for a prompt one:
its phone says so in a message of five bytes. Processor time was not measured. A ping takes the session's lock twice more than before.

The price of a late word is repeats. A session that breaks sends again the pings since its last word, and a stream drops them by their ID.

## What was rejected

- **Holding back QUIC's acknowledgement until the ping is saved** needs no word at all. But it would pass NATS's delay off as the path's, and draw retransmissions and a search for another port.
- **Leaving the control stream unread while the owner is full** is the natural back-pressure. Answers to updates and fresh tokens share that stream, so an outage of NATS would stop them too.
- **A stream for pings alone** would allow that, but released phones send theirs on the control stream.
- **A window of pings for each phone** bounds a session, and not a backend: 5,000 sessions of 64 KiB are 320 MB.
- **Dropping the oldest ping on a full phone** suits positions, but the library cannot know that a ping is one. The app can drop its own.

## Released phones

They already understood both messages, and ignore the outcome's byte. Their `ping_confirmed` still returns on the acknowledgement.
In a trial, 45 of them sent 21.6 MB of pings to a backend whose NATS was paused and which took 14.4 MB. All 405 pings arrived, each phone's in order.

A load test's pings have no next owner, and only time the way to the backend, so the acknowledgement still ends them. The simulator's costs therefore leave the words out.
