# The deadline filter

## The problem

The relay reads the clock and then calls `sendmmsg`. A thread that is paused or preempted between the two sends late. On crowded cores 4 to 15 resends
in 16 million left past their age limit ([the bug](bugs/resend-late-on-crowded-cores.md)). The same gap let a paused relay send one batch after a removal had been acknowledged.
The manual said that no program could close it. That was wrong: only no code outside the kernel can.

## The options

A trial sent packets with 2 ms to live from a crowded core, with the gap widened. These are two runs on a virtual machine with Linux 7.3.

| Method | Late | Verdict |
| --- | --- | --- |
| Plain, 16 messages a call | 14,912 of 3.4 million | |
| Plain, one a call | 335 of 2.6 million | Kept for resends near their expiry, where the filter is not in force. |
| A restartable sequence, 16 a call | 16,641 of 3.0 million | The thread is preempted inside the call. |
| A restartable sequence, one a call | 0 of 2.6 million | Needs assembly, gives up batches, and would not hold on a preempting kernel. |
| An egress program (tcx) | 1 of 4.8 million, by 0.2 ms | **Chosen.** The miss was not traced. A hypervisor's pause would explain it. |

These were only reasoned about:

| Method | Why not |
| --- | --- |
| The `etf` queue | It replaces the operator's queue, and drops all traffic without a stamp. |
| A cgroup or netfilter program | It needs no device, but misses the fast path's packet socket. It also runs before the wait for a neighbour's address, and where the thread can still be preempted. |
| One deadline for each call, in memory shared with the program | It needs no stamp. But a packet that waits for a neighbour's address would be judged by a later call's deadline. |
| `SO_MARK` as the stamp | It steers the operator's routing and firewall. |
| `IP_RECVERR`, to learn of each drop | Every ICMP error would then fill the socket's error queue, and fail the next call, which is for another client. |

## The design

- Each message carries the earliest deadline of its packets in `SCM_TXTIME`: a resend's expiry, or the batch's 500 ms.
- The stamp counts in units of 1,024 ns. Read as a time of departure it is long past, so `fq` would send at once. The program also clears it, or `fq` would sort a flow by it. This kernel has no `fq`, so the test puts a second program in the queue's place, which drops any stamped packet.
- The program knows the relay's sockets by their cookies, and passes every packet that it keeps on to the device's other programs.
- The kernel counts the drops. The sender learns only that its call ended late, so it takes back the tokens of every first send in a late message.
- Only loading the program needs capabilities. Attaching it to a later device does not, and nor does the fast path's XDP program, so `serve` drops them. Go can do that for all threads only without cgo.
- While the filter is in force, resends share the batch's call. The margin that grows after a slow call stays, since it also covers a hypervisor that takes the processor away.

## Does it work in a real relay?

`strace -e inject=sendmmsg:delay_enter=150000:when=60+60` held every sixtieth call for 150 ms, just after the clock had been read. Eight pairs on `mobile15` played for 14 s across the rig's veth pair, with a witness, once for each build.
9cdb8be sent **33 of 12,592** resends late. With the filter it was **0 of 15,052**, and the kernel had dropped 71 packets.
`tools/rig/failover` then passed through its five faults, once on each path.

## The cost

It is about 1%, and below the noise of whole runs. These are six alternate runs of `tools/rig/fifth.yaml` (900 streams on three cores), on a virtual machine that ran nothing else.

| Streams a core | 9cdb8be | With the filter | Ratio of the medians |
| --- | --- | --- | --- |
| Sockets | 419, 436, 513, 438, 453, 437 | 436, 438, 457, 441, 447, 406 | 1.00 |
| Fast path | 542, 578, 561, 572, 567, 576 | 559, 554, 585, 567, 596, 536 | 0.99 |

Late frames were 0.03 to 0.09% for both. In six profiles the program took 11 to 18 µs a stream-second, of 1,500 to 1,900. That leaves out the stamp's control message.
Those runs found the sockets in a hash map. The program now names them itself, which is simpler.

## What failed

**A killed relay kept its sockets open.** The kernel releases each link in the dying process, takes about 30 ms for it, and gets to some sockets only afterwards. Clients notice a crash by their closed connections.

| Time from `SIGKILL` until a connection closes, three or four runs | 1 device | 21 devices |
| --- | --- | --- |
| No filter | 2 to 6 ms | |
| The first version | 27 to 42 ms | 3, 580 and 627 ms |
| The links on the highest descriptors, in the wrong guess that those close last | 26 to 32 ms | 639 to 706 ms |
| A copy of each link in flight in a Unix socket | 3 to 9 ms | 3 to 6 ms |

The last one works because a file that another file's release lets go is released after all the rest. The process itself still takes 0.6 s to end with 21 devices,
so the filter also leaves out devices that are down, and ports of bridges and bonds. Forty relays that were killed at once on one device took 1.4 s to end.

## What remains

- A packet can wait in the device's queue, or a hypervisor can pause the processor, after the filter has run.
- A device has no filter for the millisecond or so after it comes up.
- On TURN, the last step is a write to TCP, which the filter did not see [until later](bugs/resends-leave-late.md).
