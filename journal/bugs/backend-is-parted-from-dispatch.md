# What a cut between a backend and dispatch still costs

Status: open

These were among the known issues with no case. This file only names their expected failures.

- `sent-ping-is-lost-in-a-cut`: with no stream named, a ping is lost while its backend's NATS server is cut off.
- `backend-without-nats-hides-who-is-offline`: while one backend is cut from NATS, no answer is `offline`. It has [its own file](backend-without-nats-hides-who-is-offline.md).
- `killed-backend-loses-the-arrival-that-it-holds`: a backend that is killed while it is cut from NATS never announces those who arrived meanwhile.
- `larger-side-takes-the-phones-from-dispatch`: with no stream named and two backends of three beyond a cut, phones are sent away from dispatch's side.
- `released-app-confirms-an-unsaved-ping`: an app of 0.2 has a ping confirmed that no stream has.
