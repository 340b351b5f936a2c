# A test of dated messages, early leaves and narrowing paths

The tester is a model. It read the changes, and ran three nodes as separate processes, with Go clients and Chromium.

## Found and fixed

| Find | Before | After |
| --- | --- | --- |
| [A join stalls a busy sender's messages to everyone.](bugs/newcomer-stalls-a-busy-sender.md) The change had brought it. | 5.5 s | 0.2 s |
| [A Go client with no WebSocket resumes late on a slow standby.](bugs/go-client-spares-a-slow-standby.md) | Its test waited out the set-up in 10 runs of 18 | 0 of 16 |

The second row is three clusters at once under the race detector, on two cores with half their time taken. There the test still missed its 3 s in 7 runs of 16, against 12 of 18 before.
In four of those seven the first `reopen` drew no offer, and the next came 5 s later. The test counts that wait, though it is before the fault. The other three were slow throughout.
Without the taken time it passed 5 of 5 before the fix. The release's test was not played, but its client has the same rules.
Nobody else has checked these fixes.

## What held

- At 15% loss, a message just before and just after each join, and one just after each admission: 92 rounds, and 40 with the Go client of 0.7. Nobody was skipped, and nobody got an earlier message.
- The new Go client on nodes of 0.7: 37 rounds, with nobody skipped. Three sends failed for a member who had just left. That fits the posted leave which that release's emulated links refuse.
- 288 joins that were cancelled behind a round-robin balancer, and 144 at 15% loss, left no ghost. A few of them had completed, and were closed at once.
- A page left 30 to 450 ms into a join, and joined again, 11 times. The SDK of 0.7 on new nodes, and the reverse, passed three whole joins each.
- With only the uplink narrowed, a Go member moved to TURN and had pictures both ways.
- Ten members behind full queues of 0.3 to 2 Mbit/s, for 60 to 90 s: none moved to TURN.

## Tests

- The two edited tests in `client/ticket_test.go` excused a posted leave at any time, so they were less strict. They now excuse it only once the join has ended.
- The new Go tests of dates, shut rooms, posted leaves and probes fail without their fixes. The case of the leave that overtakes its dial passed without `releaseLeavers`, which now has a test of its own.
- The two new or edited cases of `web/test/sdk.test.js` passed with half the CPU taken. They were not played without their fixes.
- Two older cases of that file failed under that load, and were wrong. "two people see and hear each other" read a cap that falls by design after 6 s, so its room now has `video: "best"`.
  "a page whose only open socket is with the owner" failed whenever a stall had cut the owner from the store. A page must then tell no standby, so the case now judges the first leave that names no epoch. Nobody else has checked these two edits.

## Leads

- By reading, a stalled message still reaches a latecomer if its sender leaves between its arrival and the answer to the relay's ask. Four tries with a one-way link never got the message to the relay.
- Why that first `reopen` drew no offer. A slow join may have used up the member's limit of joins.
- A failover just after a room opens again, Firefox, and old and new nodes in one cluster were not played.
