# Reading the mended checks

Tests that failed now and then were mended after e99138fd. This is an independent reading by a model of whether each is as strict as before.

A test may set its scene again when it sees a stall, if its old assertion stays and a planted fault still fails it. The usual mistake is an excuse that the fault itself can give. "Ran" below means that the reader ran it, whatever its author had run.

## The changed checks

| Change | Verdict | Read or ran | What was done |
|---|---|---|---|
| `.ci/run` plays stages | As strict | Ran, with stubs for the steps. All 33 run once, and a failure in any one fails the run. | Nothing |
| CI's tools have a step, `outside` keeps failed records, and `phone` also plays `kills.py` on a disk | As strict, and the last is stricter | Read | Nothing |
| The audit finds a session's first ID by its handshake's keys | Stricter, since it no longer guesses | Read | Nothing |
| The rig waits for a log's queue, and has other spare ports and a longer backlog | As strict, and stricter on absent lines | Read | Nothing |
| `rig/run` and the phones' `run` end with the error | As strict | Read | Nothing |
| Two tests of direct return set their scene again after a doubt | As strict | Ran the library's, which fails with no direct return. Read the other. | Nothing |
| The test of a cordon sets its scene again after a doubt or a ping of over 250 ms | As strict | Ran. The slowest ping of a calm scene takes 193 ms, so it gives no excuse. | Nothing |
| Two tests of the PROXY header set a slow scene again | As strict | Ran. Both fail on a wrong port that also takes 150 ms. | Nothing |
| Resumption against quinn and the server's view of a move set their scene again after a further port | As strict | Read | Nothing |
| Rust tests' own ports, secrets and sessions, and orderings in place of pauses | As strict, with the same assertions | Read | Nothing |
| Three tests of a driver's two phones ask for presence in place of a sleep | As strict together, but two are weaker alone | Ran. If keepers are never told of arrivals, the question teaches them, so those two pass. The third failed 2 runs of 2. | Nothing. The test of `superseded` now guards that fault. |
| Dispatch's silent phone | Stricter | Read | Nothing |
| Dispatch's tests of `via` and of a lower lift repeat an `unknown`, and three others wait for a state | As strict. The test of backends without NATS gains an exact count. | Read | Nothing |
| `restarts.py` plays a round again after a stall | Was weaker. With a stall in every round it still passed, so a drain could be called a stall. | Read | One round must now be clean. |
| `kills.py` repeats a request that got no answer | Was weaker. Any first request could be lost. | Read | Only the first answer after a backend's death may be missing. |
| `services.py` gives a refused token 20 s in place of 50 ms | Was weaker. The refusal could wait for the next one. | Read | One of five tries must meet the old limit. |
| The phones' moves and `android.py` are played again after a new session | Was weaker. The excuse was the failure itself, so a session that is lost at its first move passed. | Read | They need a balancer's doubt too. |
| `kills.py` asks again for the link's state | Was weaker. A wrong transport had 60 s to change. | Read | It needs word of a move first. |
| `job.py` no longer demands that the first session begins on Wi-Fi | Weaker alone, but the old line tested an event that named the wrong network | Read | Nothing. `a_stream_follows_the_most_preferred_network` demands it where there is no standby. |
| The phones' choice of the backend to kill, the time since the fleet was heard, the long poll and the WebSocket's pings | As strict | Read | Nothing |
| The case of a repeated `DELETE` demands a 502, and that of a bridge's wrong pool dials more often | As strict | Read | Nothing |
| Three tests of dispatch wait until a paused backend has stopped | As strict | Read | Nothing |
| The simulator's checkers hear of a fault before it is dealt | As strict. Each fault's time is the same. | Read | Nothing |
| New cases of tickets, login machines, the standby's proof and a wrong migration share helpers | As strict | Read | Nothing |
| The new tests of a slow clock no longer demand the order of a listing, or dates that always rise | Looser, since the fix now lets two receipts have one date. Which photos remain is demanded as before. | Read | Nothing |
| The new case of an early answer announces its trailers | Trailers that are not announced passed with the first fix, and fail with the second. | Read | They have a case of their own, which is expected to fail. |

A scene that is set again still hides a fault that is rare and brings a doubt with it.

## The fixes that came with them

Each was tried on real processes, and all but the token's pause beside e99138fd.

| Fix | Trial | Result |
|---|---|---|
| A backend without NATS stays unready while the ledger stalls | Backends were killed, drained and restarted while NATS was down, and the ledger was locked for 8 s or more. | With a wrong address for NATS, the old build turned ready in both stalls and the new one in neither. Beside dead backends, the new one was ready 1 or 2 s later. Once it then turned unready for a second during a stall. |
| Only a pause that has run out lengthens a token's next | Twelve couriers had a refused, a malformed or no token, with up to 20 wakes. | The pauses still grow, no source was asked in a loop, and every photo got its receipt. |
| A close or a reset is sent after a stall | `homing connect` was frozen for 700 ms just after its SIGTERM, 60 times. | Neither build lost a close, so this shows only that nothing got worse. No exit hung, and the backend did not spin. |
| A server is unready once its drain is asked for | A backend was frozen in 8 drains, and stopped 25 times while it started. | Both builds were unready at once, and exited with 0 in the same time. |
