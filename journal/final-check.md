# The final check

A model tester that wrote none of the code listed what the brief and the manual promise. It then checked records of what clients sent and got against that list, while nodes and zones failed.

## What the audit lacks

[The audit](audit.md) kills, pauses, cuts off and restarts nodes, alone and together, under uneven load. It has no zones, TURN, tickets or prepared connections.
It does not time a fault of two nodes at once. Its clients are its own, so no released client runs in it. Its relays are lightly loaded, and never on the fast path.

Two kinds of run were added for those.

**Zones** is a recorder and a judge that were written for this check, and are not in the repository. Six nodes run in three zones, each in a network namespace, with HTTPS.
Fourteen rooms have up to eight people, who send 100 to 1,200 kbit/s. They are the Go client of 9cdb8be, and today's over UDP and over TURN, mixed in the same lessons.
Their links lose 0, 2 or 4% each way, TCP included. The zone with the most lessons is killed, paused, cut off and restarted. It is also either cut from the other zones alone, or can send but not receive.
Three rooms are moderated all the while. A round ends with a backup in mid-lesson, the end of every lesson, a rebuild of the store, and a restore.

**Bench** is `tools/rig/failover` with one shard on each relay, so that a relay is over a quarter busy. It runs on sockets, on the fast path, and with the `bench` of 9cdb8be as its clients.
A fourth run is a small `failover` scenario with `--turn`.

## The promises

| Promise | Audit | Zones | Bench |
| --- | --- | --- | --- |
| Packets are identical. | Whole packets, at a tap | Payload, timestamp, marker and sender | Yes |
| Resends stay within the budget, across moves and changes. | Yes | | Yes |
| No resend is past its age. | Yes | | Yes |
| Late NACKs are counted. | Only that the count rises | | |
| Acknowledged changes survive, and are in force. | Yes, also with bad disks | Members and permissions | Yes |
| Lessons resume in 3 s after a relay's fault. | Yes | | Yes |
| They do after a zone's, or in 3.5 s if it only cannot receive. | | Yes | |
| Video starts at a keyframe, with nothing stale. | Each session | Each device, as its program sees it | Yes |
| A standby is in another zone than the owner. | | After each fault | |
| A removed member gets and sends nothing, and their tokens are void. | Yes | Yes | Yes |
| Mutes and the waiting room are enforced. | Yes | Yes | |
| A tutor's controls are in force when they return. A student cannot use them. | | Yes | |
| `needs_tutor`, `opens` and `closes` hold. An observer sends no messages. | | Yes, with a second allowed at the close | |
| Messages come once, in order, from their true sender, and only where they may. | On WebSockets | On the channel, and with `to` | |
| A ticket shows no students once its member waits, and admits nobody who was removed. | | At every node | |
| A prepared member is unseen, unbilled and gets nothing. A later removal or wait applies to their join. | | Yes | |
| Every event arrives, under one id. | Yes | Yes, and its signature | |
| Each visit is in one `lesson.ended`, and is accurate to 3 s. | Only that it holds the first media | Both ends, and against the API | |
| A restore brings back rooms and visits, and ends running lessons under the same ids. | Rooms only | Yes | |

## What is not checked

- Browsers and the SDK, recordings, the contents of reports, and regions. They have only their own tests.
- Scale: 30,000 calls, 4,000 streams on a relay, a storm of 600 subscribers, a zone's slack, and an overload that several relays share.
- Power loss, wrong clocks, upgrades, and a switch between UDP and TURN in mid-lesson.
- The budget and the age through a zone's fault, or where TURN's own TCP loses packets.
- What [the audit's page](../tools/audit/README.md#not-checked-here) lists, unless the table above has it.

The audit's judge has three blind spots. It counts a skipped transport-wide number as 1,500 bytes of media, which favours the relay.
It compares no RTX packet of a stream whose offer never came, though it counts those. And it asks for no event of a lesson that began before a rebuild.

## The checkers can fail

| Checker | Spoiled by | Result |
| --- | --- | --- |
| Audit | The doctored records of its judge's tests | Each is caught. |
| Zones | 19 doctored copies of a real record, such as a changed packet, a muted packet that arrives, or a lost event | Each fails the check that it should. |
| Zones | A build that keeps a waiting member's ticket, gives restored events new ids, and reuses an inbox while media waits in it | 10 violations of tickets, and 69 of the restore |
| Bench | The same build | It fails, with every picture frozen. `identical` held, so that run does not show that this check can fail. |

## Tests that changed since 2d25f60b

The tester read each change to an existing test or checker, up to 40770cf9. No numeric bound was raised.

| Test | Less strict? |
| --- | --- |
| The audit's `events` | Yes. An event that ends a lesson or a visit may have another body after a restore, as the manual now says. The exception also covers two copies that both come after the restore, which Zones does not allow. |
| The audit's operator | No. It confirms each backup of an earlier store, as the manual asks. |
| `web/test/moves.test.js` | In one way. No fault now comes before the member on TURN has standbys, which the promise assumes. It newly requires that they get them without a WebSocket. |
| `web/test/recording.test.js` | Slightly. The last 300 ms that it leaves out now end with each person's own tracks, and also apply to flashes. It records until enough flashes are free of stalls, and still needs ten within 80 ms. Where there are too few cores to judge that, its cameras now send 5 frames a second in place of 30, which is a lighter load. |
| `internal/lab/school` | Yes. It leaves out 2.4 s around each stall of over 80 ms, and a late sender skips frames. So it no longer sees how the relay bears such a stall. It still judges 15 s, the test times the stalls itself, and audio now ages from when it was due. |
| `tools/runtests` | No assertion changed. Tests have twice the cores, so CI meets a busy machine less often. |
| Two tests of the Go client | They were deleted with their mechanisms. A test of tickets now covers a join and an unmute with no WebSocket, but not the former 250 ms for a lost SYN. |
| `TestARelayThatIsShortOfCPUDoesNotKeepUp` | No. The function now answers only for its own relay. |

## Runs before the last change

These were on builds from b8a01f56 on, beside other work.

| Run | Result |
| --- | --- |
| Zones, three rounds on four cores | All passed: 15 faults, 2.4 million packets, and a worst resume of 1.33 s. |
| Zones, one round on two cores | Inconclusive, since its clients stalled. One picture on TURN stood for 3.03 s. |
| Bench with more rooms, on sockets and on the fast path | No violation in 13 million packets, with shards up to 66% and 76% busy. Both exited 1, because the relays refused the excess rooms. The check now uses the rig's own load. |
| Bench with the clients of 9cdb8be | It passed on four cores. On two it was inconclusive, with no violation. |
| Bench on TURN, on two cores | With 60 full-rate streams it fell 373 ms behind, and was inconclusive. Five resumes of 540 were late, and one of those never came. With 27 streams of 400 kbit/s it passed. |
| The same 60 streams and seed, on eight cores | It passed, with a worst resume of 1.98 s. The relays alone took two cores. |
| The audit, three rounds on two cores | All were inconclusive from stalls, with no violation. |
| The audit, four rounds on three cores each | All passed: 11 faults, 900,000 packets, and a worst resume of 1.22 s. A round took about a minute. |

## The final run

It ran on 0945cb07, on 24 cores, in 15 minutes. The only later change to the product is to how the Go client dates frames.

| Part | Passed; failed; inconclusive | Faults | Calls or changes | Packets | Violations |
| --- | --- | --- | --- | --- | --- |
| The audit, 100 seeds from 49473000 | 82; 9; 9 | 295 | 138,598 | 22,112,426 | 107 |
| Zones | 3; 0; 0 | 15 | 1,144 | 2,322,088 | 0 |
| Bench | 3; 0; 1 | 21 | 54 | 9,088,493 | 0 |

Seeds are given by their last two digits. None was run again, and no check was changed.

| Seeds | Result |
| --- | --- |
| 09, 22, 49, 50, 68 | `unrepaired`, seven gaps of 3.9 to 13.6 s. It is [an open bug](bugs/small-budget-resumes-late.md). |
| 43, 84 | `messages`, one each. In both records the member had two devices for half a second. The old one got every message before this one, and the new one got this and those that followed. So the member missed nothing, but the judge goes by device. |
| 67 | `bystanders`: one room moved off a healthy relay. Not traced. |
| 88 | `events`, 97. Six rooms' events stopped at 29 s, and had not resumed when the round ended at 115 s. Another room's came after a pause of 44 s. The receiver is down for 4 s in every 8, and a node tries a receiver that is down only every 30 s, so a few unlucky tries would explain it. That the events came later is not shown. |
| 01, 14, 15, 21, 36, 37, 55, 61, 93 | Inconclusive: the audit stalled for 0.4 to 6.7 s. |
| Bench on the fast path | Inconclusive: its generator fell 71 ms behind. |
