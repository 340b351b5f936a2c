# Ages on TURN

**Problem.** `TestThePromisesHoldOnTURN` failed now and then on a busy machine, with a resend of 404 or 410 ms. We had guessed that the load generator dated it late.

## The witness

`tcpdump` watched loopback, while four copies of the test and a busy loop shared two cores. A script matched each resend to its original in the capture.

| Build | Runs that failed | Resends | Over 400 ms at the tap | On the wire |
| --- | --- | --- | --- | --- |
| Before | 29 of 44 | 10,637 | 351 | **1, at 408.7** |
| Before, with seven copies and three loops | 13 of 19 | 1,218 | 279 | **1, at 403.7** |
| With 1, 2, 3 and 6 below, and 5 and 7 for the last 37 runs | 6 of 132 | 27,423 | 1,247 | **1, at 404.2** |
| With all, and one connection at the start | **0 of 128** | not counted | | 0 |

In 25 of the last 128, the cores were too slow to judge resumes. Ages and budgets were judged in all.
So the guess was right for nearly all of them, and would have hidden a real fault.

## The relay's faults

1. **It understated ages by up to 15 ms, and kept a margin of 5.** A pulse noticed pauses of the whole process, but not one reader that waited for a processor. Now one `epoll_wait` every 5 ms looks at all sockets, and bytes are dated from when theirs was last seen empty. That needs no threshold.
2. **Framing and TLS came after the last look at the clock,** and in a bond so did waking another goroutine. The margin is now 20 ms, and the clock is read again just before the write. TLS cannot leave out a record, so a resend that has expired by then resets its connection.
3. **BBR's pacing can hold a written packet.** That pause now counts. This one was reasoned, not seen.
4. **A packet that was read after a later one took that one's age.** On a bond each connection has its own reader, and one ran 95 ms late. Only the capture of the third row showed this.
5. **A bond's connections wrote in any order,** so a resend could overtake the first sends that paid for it. The bond now waits for each write. This too was reasoned.

The first three were measured only together.

## The checker's faults

6. **Ages included the gateway's delays,** 20 ms at the median on those cores. `bench --turn` now captures its own nodes' TURN ports, and appeals to that as it does to a distant relay's witness.
7. **Three runs seemed over the budget,** by about a packet. The gateway reorders a bond's connections, and can delay a packet past a change of budget. Each account is now replayed with the capture's times. We did not separate this cause from 5.

One stream also seemed to start without a keyframe, which the capture showed on another connection of the bond. A connection [no longer starts as a bond](growing-a-bond.md), so only one that is reused can still show that.

The kernel's stamp on a TCP read would have needed no privilege, but segments that wait together get the time of the last. So the test skips without `CAP_NET_RAW`.
A relay that was changed to write each resend 10 ms after its expiry failed the test in 3 runs of 3.

**What remains:** a thread can lose its processor for over 20 ms between the last look and the kernel's sending, where no filter sees it.

## Through faults, on bonds

`brightrelay bench --turn internal/lab/bench/testdata/bonded.yaml` has a kill, a pause, two cuts, removals and a change of budget. Three seeds asked for 82 bonds, and checked 446,752 packets, 10,001 resends and 343 resumes, with no violation.
TCP itself is not lossy there. The test's part `bonds` has stalling links, and fails if no bond grows or nothing is resent.
