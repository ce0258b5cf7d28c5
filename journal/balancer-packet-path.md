# The balancer's packet path

## The problem

A balancer must do twice nginx's packets on a core with no privileges, and 4.4 times nftables' with them. Decoding an ID
takes nanoseconds, so the cost is all in how packets get in and out.

## Prototypes

Thousands of 100-byte packets a second on one core, over veth, to 400 destinations, with one key and no MAC.

| Path | Rate | |
|---|---|---|
| `recv_from` and `send_to` | 140 | |
| `recvmmsg` and `sendmmsg` | 173 | Chosen |
| The same with GSO, 1,024 at a time | 250 | Chosen, for whatever is already queued |
| io_uring | 177 | No gain for its code |
| AF_XDP | 532 | Needs the same privileges as XDP |
| XDP in Rust | 2,842 | Chosen |
| nginx; nftables; Katran | 85; 475; 1,033 | |

## Sockets

quinn-udp has no `sendmmsg`, and nix's gives every message the same source address, so `homing-udp` calls libc. Its
batch sorts datagrams into one run for each destination and size, for balancers and workers alike.

We first held that a balancer should never wait. Under real sessions it then took 15 to 18 µs a packet, much of it to
wake itself and then the worker. Now a thread that hears about 16 phones in 16 ms sleeps until 0.5 ms after each turn began. In
`pelican-small.toml` the balancers went from 0.83 to 0.57 cores and the handover excess at p99.9 from 142 to 146 ms (one
run each, on a busy machine). What is left is flat: 84% in system calls, half of everything in sending.

A balancer that is not ready leaves a shared address by connecting its sockets. Disconnecting them again worked in a
test on one address, but as we understand the kernel a wildcard socket loses its reuseport group that way, so it binds new ones.

With [nginx measured fairly](balancer-rig.md#nginx-was-handicapped), the lead is only a little over two. At 100 bytes in the loop a thread
spends 25% on the kernel's receive path, 20% in `recvmmsg`, 29% in `sendmmsg`, 10% in our own code, and the rest on the rig.
Sending is the one part that we can shrink, by longer runs. Thousands a second, four runs each, on a busy machine:

| Limit on a burst | 100 bytes | 1,200 bytes |
|---|---|---|
| 2,048 packets, 2 MB | 208, 228, 237, 280 | 203, 217, 228, 251 |
| 4,096, 4 MB | 226, 245, 245, 262 | 183, 202, 204, 207 |
| 8,192, 8 MB | 241, 245, 250, 273 | 163, 168, 198, 215 |

More packets help a little and more bytes hurt, so the limits are 8,192 and 2 MB. The gain is within the noise of the final figures.
We left two things: the `aes` crate spreads all its round keys over AVX-512 registers for each single block (2%), and
several packets in one tunnel datagram would cut sending most, but change the wire format.

### More cores

Eight threads did about 82% of what eight separate balancers did. No lock or counter of ours was at fault. The kernel picks a socket by a
hash, so seven packets in eight were received on one core and read on another. With `SO_INCOMING_CPU` and pinned threads the gap closed.
At first it was only an option, `balancer.pin`, since behind a card or tunnel with one queue it would give one thread all the traffic.

For a default that is right on any card we weighed four designs, and built the last:

| Design | Against it |
|---|---|
| Always pin, and let an overloaded thread give up its core's packets | Balancers on one machine, or in containers with a CPU quota, would all take the first cores |
| Each thread claims the core that it finds itself on | Flows would change threads whenever the scheduler moved one, and the flood guard is per thread |
| Pin for a moment and see whether the load is even | Behind one queue, each trial gives one thread everything, and loses packets |
| Read each core's packets from `/proc/net/softnet_stat`, and pin when they are many and even | The counts include other programs', so the threads' own counts can undo it |

Eight threads over one, at 100 bytes, with eight separate balancers in brackets: never pinned 5.2 (6.4) and 5.2 (6.5); always pinned 7.3 (7.6) and 6.5 (6.8).
The first rule unpinned after 100 ms of uneven load. It made 6.8 (6.9) in a run where it stayed pinned, and 5.6 (6.7) in one where it twice let go
of an even load; three more runs made 6.0 to 6.3. It now waits half a second, and made 6.2 to 6.7 (6.6 to 7.1) in six runs.

We looked for something else that threads share, and found little. Against separate balancers, the kernel's search for the core's socket
takes 0.6 points more of the profile, and no other function over 0.2 (0.5 at 1,200 bytes, for the copy in `sendmmsg`).

### How long to gather

A fixed half millisecond added a median of 500 µs at half the lossless rate. What gathering saves is the wake-up, and a dozen runs
share that nearly as well as fifty. Median and 99th percentile in µs, rig included, then how busy the core was; the range of four trials:

| Wait for, up to 500 µs | 25,000 packets a second | 95,000 |
|---|---|---|
| Nothing | 60-65; 126-176; 73% | 74-149; 382-8,960; 93% |
| 4 runs | 196-215; 365-473; 56% | 150-156; 464-1,760; 85% |
| 8 | 291-321; 574-636; 52% | 175-180; 366-631; 82% |
| 16 | 400-427; 766-841; 47% | 263-287; 631-1,480; 81% |
| The whole time | 388-399; 705-774; 41% | 507-523; 927-3,120; 74% |

We chose 12, which leaves the wait and its saving as they were up to 24,000 runs a second. Not waiting at all matches nginx's delay at a light load,
for three quarters more CPU.

The tail has another cause. Runs to 400 workers form only when some thousand packets are queued, so the lossless rate is reached with
a long queue, and half of it is still most of what a thread can do without runs. With a profiler's overhead on top, 95,000 a second
tipped it into medians of 4 to 10 ms in three trials of eight.

## XDP

| Step | Finding |
|---|---|
| The header as bytes and `SocketAddr`s | Never tried in the kernel: BPF wants aligned stack slots, so the shared code writes whole words |
| A route lookup for each packet | An eighth of the core. Each worker's answer is now kept for 134 ms. |
| Learning Ethernet addresses from traffic | Would need no forwarding setting, but misdirects replies to phones on the same link |
| Sending every busy ID to the flood guard | Would reorder fast uploads between the two paths. Only IDs that repeat or change source go. |

### AES: tables or the kernel's

Both were built. Tables need 80 lines and nothing special of the kernel, but index memory by key and ciphertext. The
kernel's AES needs Linux 6.10, and some 200 lines of loader, since aya links neither kernel functions nor maps of kernel
pointers. Alone, the prototypes took 93 and 192 ns a block.

| Thousand packets a second, 100 bytes, in turn | Tables | Kernel |
|---|---|---|
| Busy machine, best trial of each run | 2,257; 2,161; 823 | 1,983; 1,279; 1,161 |
| Machine short of host CPU | 816; 906; 578 | 715; 527; 879 |

The noise is larger than the difference, which is probably a tenth or so. We kept the kernel's: no timing risk, and no
cipher of our own. The commit before "Open IDs with the kernel's AES" has the tables.

### Getting rid of AES

The first profile, on one core with warm frames, had 170 ns in the program (half of it SipHash), 130 ns in the kernel's AES, and 40 ns in two other
helpers. AES itself was a sixth of that 130. The rest was a dozen calls, each of whose returns the kernel's mitigations make mispredict.

Thousands of 100-byte packets a second in the loop, with 100,000 IDs: the median of five to seven runs on a busy machine. Compare only within a group.

| Change | Before | After | |
|---|---|---|---|
| The tick count for a clock, next hops copied into a table, the frame's second line loaded early | 2,169; 2,159 | 2,391; 2,059 | Kept: 5% by the profile, and lost in the noise otherwise |
| A cache of 4,096 whole IDs, 32 bytes each | 2,059 | 2,055 | With only 1,000 IDs, 2,276 to 3,118 |
| ... of 65,536; of 262,144 | 2,059 | 1,831; 1,829 | Lost: a miss in 2 or 8 MB costs as much as AES |
| *The rig made cheaper* | | | |
| A cache of 131,072 masked addresses, 8 bytes each, in sets of eight | 3,220 | 3,997 | **Chosen** |
| ... of 262,144 | 3,220 | 4,070 | Not worth twice the memory |
| The MAC worked out while the set loads | 3,779 | 3,763 | No gain |
| ... and the set searched without branches | 3,779 | 3,778 | No gain |

We had ruled a large cache out after the third row, and were wrong: the size of an entry was the trouble. With a million IDs, which mostly
miss, the chosen cache made 3,222 against 3,226 without. So a balancer with more sessions than it holds is no worse off.

An entry is the worker's address XOR a multilinear hash of the ID under a random key. Another ID unmasks it to noise, and is forwarded only if
that has 16 zero bits and names a living worker. With 400 workers that is once in 2^52, or once in 2^37 for an ID made from a known one, whose
sender could as well have used the known one. The worker opens every ID again.

### Hiding the MAC

SipHash-2-4 was then about two fifths of the program: 24 rounds of at least 32 instructions, since BPF cannot rotate. Its first word holds the phone's
port, so no state can be prepared. Waiting for the cache's set was another sixth.

Separate runs differ by more than these changes do, so we swapped programs on one running rig every 40 to 65 ms. These are median
differences from the old program, in ns a packet. The quartiles lie some 50 ns to either side, and up to 100 when fed.

| Program | Looped, Zen 5, busy: 100; 1,200 bytes | Fed, Zen 3: 1,200 bytes at two loads; 100 bytes |
|---|---|---|
| *The old one, in all* | *437; 460* | *468; 534; 514* |
| MAC unrolled and better scheduled, and a copy of the code for IPv4 | -16; -19 | -13; -20; +38 |
| ... with the set loaded before the MAC | -21; -26 | -8; -37; +45 |
| ... and twice as many sets | -14; -12 | +12; -4; +19 |
| A store into the set instead, which costs one way of eight | -30; -41 | -19; -34; +1 |
| ... and twice as many sets. **Chosen** | -40; -62 | -16; -30; +2 |
| ... and searched without branches | -51; -52 | -19; -26; -5 |
| The chosen one with SipHash in assembly | -65; -67 | -15; -32; -7 |
| The chosen one with no MAC at all | -73; -72 | -40; -76; -65 |

A load cannot retire until its line comes, so the processor stops a few hundred instructions later, which is why loading early had shown no gain.
A store retires at once, and the line comes during the MAC.

In 150 turns on a quieter machine the chosen design saved 50 ns at both sizes. The copy for IPv4 was worth 3 to 4 of them and doubled the program, so it went.
Assembly would save 3 to 5 more, which is no reason to write a cipher by hand. LLVM's source-order scheduler takes 20 rounds from 845 instructions to 760, for 1 to 5 ns.

The last row bounds what any cheaper MAC could give: 10 to 65 ns. So we left the wire format alone.

The whole benchmark cannot see the gain when fed: 4.1 and 3.7 times nftables over six runs, against 3.9 and 3.7 before. Looped on one thread, XDP made
3.1 and 2.8 million at the two sizes, against 2.8 and 2.4 on another day.

### On a quiet machine

Linux 6.18, thousands a second, three runs each. Both commits ran on the later one's rig.

| | 03ee914 | d7edcd8 |
|---|---|---|
| XDP, fed, 100 bytes | 1,241; 1,284; 1,361 | 1,370; 1,909; 2,089 |
| XDP, fed, 1,200 bytes | 1,163; 1,206; 1,277 | 1,558; 1,632; 1,728 |
| XDP, looped, 100 bytes | 1,701; 1,743; 1,938 | 2,663; 2,767; 2,800 |
| XDP, looped, 1,200 bytes | 1,399; 1,981; 2,018 | 1,796; 2,447; 2,486 |
| Sockets, fed, 100 bytes | 154; 196; 226 | 167; 196; 217 |
| Sockets, fed, 1,200 bytes | 126; 172; 189 | 166; 186; 203 |
| Sockets, looped, 100 bytes | 196; 207; 254 | 170; 220; 227 |
| Sockets, looped, 1,200 bytes | 174; 190; 196 | 150; 166; 217 |

An earlier comparison, of 800f21d with 455fdb6, had only the first row's changes and could not tell them apart. Fed, XDP made 2.0 to 4.7 times
nftables in it, 3.0 at the median. That sent us back to the cache. Its pinned threads made 6.2 to 6.7 times one, and separate balancers 6.4 to 7.0.

## Overload

The peak is found in trials of 0.4 s at the first sign of loss, so it hid a collapse. A full ring loses heartbeats, the balancer doubts
those workers, and their packets went up to the socket path at ten times the cost, which lost more heartbeats.

Percent of the peak delivered over 4 s, at 100 bytes, in turn on a busy machine. The peaks were 1.6 to 2.2 million a second.

| Offered | c7d1fba | bcb7d76 |
|---|---|---|
| Twice the peak | 52; 79; 47 | 133; 94; 118; 95 |
| Three times | 40; 56; 58 | 107; 80; 111; 98 |

The rig's workers send no replies, so this is the allowance for overdue workers alone. Counting replies as signs of life has a test, but no figure.
The allowance ends after 1.2 s of silence, since from then on the socket path must remember phones for a verdict, and reset them after one.
It does not apply to a relayed worker, or a balancer that is really cut off would lose packets for 1.2 s and not 750 ms.

With each of the three changes taken out of the program, its test failed. The test of the allowance also failed twice with nothing taken out, once in 96 runs on
two starved cores. It needs a run of packets within one window, and each try took 805 ms, which is six windows. So if one try crossed a window's end, they all did.
Tries now start at a random moment, and 96 such runs passed.

On a quiet machine (Linux 6.18) the gain is smaller, and the peak is as it was. Four runs each, in turn; rates are thousands a second.

| | c7d1fba | 43edb00 |
|---|---|---|
| Percent of the peak at twice, 100 bytes | 94; 85; 50; 43 | 106; 95; 92; 82 |
| ... at three times | 53; 79; 42; 34 | 72; 83; 82; 86 |
| At twice, 1,200 bytes | 56; 102; 107; 76 | 96; 74; 120; 120 |
| ... at three times | 51; 60; 104; 74 | 78; 73; 92; 99 |
| Fed, 100 bytes | 1,891; 1,944; 2,158; 2,467 | 2,104; 1,822; 1,886; 2,326 |
| Fed, 1,200 bytes | 2,143; 1,563; 1,540; 1,815 | 1,895; 2,210; 1,664; 1,778 |
| Looped, 100 bytes | 3,359; 3,435; 3,209; 3,031 | 3,122; 3,067; 3,225; 3,207 |
| Looped, 1,200 bytes | 3,245; 3,076; 3,238; 3,442 | 3,357; 3,375; 3,143; 3,073 |
| Replies, 100 bytes | 1,925; 1,879; 2,055; 1,685 | 1,454; 1,994; 2,023; 1,568 |
| Replies, 1,200 bytes | 1,435; 1,616; 1,540; 1,685 | 1,111; 1,476; 1,467; 1,222 |

The last row looked like a cost of reporting replies, so we took 15 more runs of each, against 157798c. The medians were 1,644 before and 1,792 after at 100 bytes,
and 1,354 and 1,424 at 1,200, with ranges of 500 to 900. So it was noise. Fed at 100 bytes, XDP's median is now 4.5 times nftables where f9ffcc3 had 4.1, but c7d1fba
made 4.4 beside it, so that is no gain of ours.

The same measure shows the socket path at 32 to 45% of its peak when three times that is offered at 100 bytes. We have not profiled it.
