# A model tester's check of the fixes to calls, mutes and TURN's queues

The tester did not write the fixes. It ran them on real processes, beside release 0.5 and its clients. Each case ran once on each build, unless its entry says more.

## Found and fixed

- [An earlier Go client's write of permissions emptied the name](bugs/earlier-go-client-empties-name.md).
- [An earlier client stayed unheard with its microphone shown as on](bugs/earlier-client-blocked-unawares.md).
- [A Go program that switched on right after a mute's end was switched off again](bugs/prompt-unmute-is-undone.md).
- [A room refused every named call after a fast clock was corrected](bugs/corrected-clock-blocks-a-room.md).
- [The answer to a change undid a mute when it was written back](bugs/answer-written-back-undoes-a-mute.md).

The fixes had caused the first four.

## What held

- A rolling upgrade of three nodes, a raised version, a failover and a full restart. At each stage an old and a new tutor muted a student of the other release, both releases' commands called every node, and each node's list was written to each.
- 120 calls at once on one room: all succeeded, as on the release.
- 71,569 odd frames, a flood on a WebSocket, and a storm of 9 faults with 149 changes of permissions.
- The four cases of TURN's queues, and TURN over TLS through drains, kills and pauses.
- The new tests of seven packages, as five copies under the race detector, with pauses of 2 s.

The existing tests that the fixes edited are as strict as they were.

## Leads

- From a bond with 15% loss, the relay resent 4,517 packets where the release resent 5,792, 5 of them late. That viewer asks shortly before the age limit. The cost to a real viewer was not measured.
- By reading: a released Go program that sets both `MayPublish` and `Waiting` in a list gets `stale` for up to five minutes after a call on that member, even from a fresh read. It cannot send a version, so it must use `SetPermissions`.
- By reading: a restore can lower a member's counts of denials below those that a running client has seen. A mute that it misses in an outage then does not bind.
- Not tried: Firefox, clients of 0.4, two devices in their first join, and a balancer in front of mixed releases.
