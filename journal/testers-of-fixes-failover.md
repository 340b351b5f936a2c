# Testing the fixes to failover

I am a model. For 40 minutes I tried to break the fixes for flaps, moves in a row, needless moves and far regions, and the estimator's rule for a route that grows one way.
Nodes were separate processes. The machine was shared, and I dropped the runs in which the link emulator lagged by about a second, but for one recording that was replayed.

## Found

- [Lossy members on TURN moved rooms off sound relays](bugs/lossy-turn-members-move-rooms.md). The new rule for flaps brought it. Mostly fixed.
- [Far relays said that they had lost the store](bugs/far-relays-say-isolated.md). It is older than these fixes. Fixed up to about 270 ms.

## What held

| Case | Result |
| --- | --- |
| The way down grows by 600 ms in steps of 50, for three Go viewers: clean, with jitter, and at 3% loss | Video stopped for 7.9 to 8.4 s, as the known issues say. On 2ed203ca none was back after 44 s. |
| A pause, a crash and a cut, with Firefox on TURN | 1.1 s at worst. Its own outage of 1.5 s moved nothing. |
| Three cuts from the clients, with Chromium on TURN | 2.8 s at worst. |
| Six flaps with two Go clients on TURN, after my fix | All moved, with 1.7 s at worst. |
| Four flaps with one Go client on UDP and one on TURN | 2.0 s at worst. On 2ed203ca one took 3.8 s. |
| 18 silent members are removed while their owner is cut from the cluster, and then their links return | None got media again. |
| A standby without the store, two relays cut from the clients, and short flaps on UDP | One run of each passed. |
| The two new real-time tests in `client`, six at once with the race detector | All passed. |

`silence.test.js` had failed once in CI, where a listener saw `reconnecting`. It passed 10 runs here, and 9 on 2ed203ca, with no failure.
By reading, neither `isolated` nor a probe sets that state. It takes 600 ms with no packet, and a pause in speech leaves gaps of up to 400 ms. So a starved machine may explain it. That is not shown.

## Edited tests

| Test | Verdict |
| --- | --- |
| `moves.test.js` | Stricter. |
| `TestALessonWithoutSignallingDoesNotTryAClosedStandby` | Stricter about the first move. A room's return is no longer played on real nodes. |
| `TestALessonWithOnlyItsChannelsStaysAwayFromAClosedStandby` | Stricter, since its failures were tolerated. It allows a move for another cause, if the room comes back. |
| `attendance_test.go` | As strict in its bounds. Its store answers at every step, where a node's answer is up to a second late. |
| `trial_test.go`, `comparison_test.go` | As strict, and one mark is off. |
| The rigs of `client`, `api`, `store` and the simulator | No assertion changed. |

## Not checked

- The return of a silent client without a quorum. My case passed on 2ed203ca too, at every timing, so it proves nothing.
- Still screens, dead proxies, a rolling upgrade and released clients. No browser test was run six at once.
- The changes to a crowd's trials and to the pace after an outage. I only read them.

## Leads

- With Chromium on TURN and a Go client on UDP, 2 of 3 flaps took 3.4 s. The machine was busy, and there was no control.
- In a class of four Chromiums on TURN at 15% loss and 200 ms, one picture stood still for 35 s. That run was busy too.
- By reading, stalls on TURN never add up at a round trip near 250 ms or more. The wait for the standby's first reply counts as its own stall.
- Two of the 18 removals were not acknowledged in 25 s, though those clients had come back and closed. Their links had failed 12 and 13 s before the cut.
