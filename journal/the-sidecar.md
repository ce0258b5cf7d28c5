# The sidecar

## The problem

Most teams that want routable IDs already run a QUIC server, and the balancers fronted only Homing's own backends. A prototype showed that an unchanged Envoy
could stand behind them, since Homing's ID already is a QUIC-LB configuration. It cost 8 µs a packet and was IPv4 only. It lost every still session after seven rotations,
lost 5 of Envoy's 21 sessions and all of quinn's when it restarted, and reported no load.

## Decisions

### The sidecar is a `Worker` with a guest

The fleet's `Worker` does the heartbeats, keys, tunnel, drain and operators' requests, and hands phones' datagrams to a closure in place of its listener. The node's
settings, admin port, reload and systemd code are the backend's. The library's driver was not reused: its naps, sieves and turns serve a listener that has nothing to do here.

### A guest has an incarnation of its own

A closed port proves that a worker's sessions are dead, and that proof is for good. For a sidecar it is false.

| Option | Verdict |
|---|---|
| The sidecar's own incarnation | Its restart resets every session. |
| Incarnation 0 and no verdict, as in the prototype | A lost machine's clients are never reset, and IDs have only 32 bits to tell two runs apart. |
| Keep the incarnation on disk | The balancers have already called it dead. |
| **A marked range, `0x6775xxxx`, which only silence condemns** | Chosen. It is one filter in the verdict. |

`homing-ids` counts in the last six bytes, from a random start. A worker of cf46680e draws such an incarnation once in 65,536 starts. If balancers know it only from IDs or by a closed port, its phones then wait for the silence.

The prototype let any ID have extra bytes, as Envoy's do. Now only a guest's may, so that one of our workers is never led to reset a longer ID that begins with a live one.

### It does not start the server

The study advised that it should. But then a restart of the sidecar is a restart of the server. So the TUN device, its addresses and its rules outlast the process, and are changed in place.
With a device that goes, the server's sends would fail. That is my guess at the prototype's five lost sessions, and I did not test it.

### Keys in use are the keys that are seen

The sidecar opens each run's ID, and notes its epoch and secret. A client's spare IDs are unseen, but are no older than the one in use if it takes them in order.
After a restart it could assume that every key is in use, but then a fleet with steady churn would never rotate. So it reads the keys in use from the file that it wrote for the server,
and the balancers' 200 s for a lost worker cover a lost file.

A tester removed the folder. Rotations went on, and after seven the server minted IDs that nobody could route, while the sidecar said `ready`. Now it is `impaired` and holds the last key that it wrote.
It does not make the folder again, since Envoy would go on watching the old one. It still cannot tell a server that ignores the files.

### A dead server's clients are reset on the kernel's word

A second rule routes ICMP into the device. A report of a closed port quotes the packet, so the sidecar resets exactly the packets that found no socket. Resetting while
checks fail would race with the server's start.

### One small table for the way back and the load

65,536 places, by a hash of the phone's address, hold its last balancer and a countdown. Linear counting over them is within 2.5% up to 300,000 phones.

## What went wrong

- **`iif lo` on the rules.** It spares the kernel a look at the ports of every incoming packet, but the reverse path filter then matches no rule, and a strict one drops everything.
- **Joined datagrams stalled Envoy.** Some downloads stopped for good, and I first blamed a starved machine. The client's log showed its probes going unanswered, always in pairs, which the sidecar joined.
  Envoy seems to turn `UDP_GRO` on whatever its settings, and parts the datagrams only with `prefer_gro`. No test of small requests saw it. The health check now sends a joined pair too, and runs are joined only while both are answered.
- **Silent sessions that were the test's own fault.** A client that rebinds after its request is acknowledged sends nothing, so nobody learns its address. It now pings.
- **Envoy's own limits,** seen with no balancer: it ends a session that retires ten IDs in about a second, and loses one that changes both address and ID while replies are lost for 2 s.
  Behind Homing, 4 s of loss also ended 5 of 10 that rebound. quinn lost none.
- **s2n-quic** refuses a move between IPv6 addresses that are kept for documentation, and resets no packet as short as a ping.

## Speed

A bare loop in C wrote 200 bytes from random sources to a local socket, on one core of a loaded EPYC whose kernel guards every return. These are four samples each, or two.

| Way in | µs a packet |
|---|--:|
| A system call that does nothing | 0.24 |
| TUN, with no policy rule | 2.0 to 2.4 |
| TUN, with the sidecar's two rules | 2.6 to 3.6 |
| The same with `accept_local`, which skips the check of the source and so lets in forged local addresses | 2.4 to 2.7 |
| A packet socket into a veth, 64 a call, without and with rules | 2.1 to 2.5; 3.0 to 3.3 |
| A raw socket, 64 a call | 3.2 to 3.7 |

So batching the calls gains nothing: the cost is the kernel's receive path, once for each phone. In a profile of single small packets, the write was 58% of the sidecar's time, the read 18% and the send 8%,
and no function had over 4%. Only joining one phone's datagrams avoids that path, and it brings a packet to about 1 µs.

Two changes gained nothing. One `write` of a copy cost the same as `writev`, and stayed because it is simpler. Sleeping for 0.25 ms when busy was to save wake-ups, and lost in turns on a quiet machine:

| µs a packet | Without | With it |
|---|--:|--:|
| A download from Envoy | 4.3, 4.0, 3.5 | 4.4, 4.9, 4.9 |
| Small packets, 20,000 a second | 5.1, 5.8, 4.7 | 6.2, 7.9, 6.9 |
| 100,000 a second | 3.2, 3.6, 3.4 | 3.3, 4.7, 3.8 |

The host was a little busier in two of the runs with it. Balancers already gather, so I suppose that there was little left to save.
At 100,000 a second, two of its three runs also lost 5 to 24% of the packets, and those without it lost none. It is kept as [a patch](sidecar-gathering.patch).

**The goal of 3 µs is met only for runs.** Lone packets miss it by a tenth to a third under load, and by more when the load is light. The table of ways in shows what stands in the way.
Without the policy rules a write would cost about 0.7 µs less, which a filter on the outgoing link could replace. Past that, the tunnel would have to end in the kernel.
The download was not profiled. Its frames are already joined, so its cost is not the same one.
