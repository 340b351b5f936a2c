# Some checks could miss a fault

**State:** fixed.

**Found by:** a model, in [the final check](../final-check.md) of version 0.5.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Resends could hide behind skipped numbers. | Each counted as 1,500 bytes of media. | They count as the largest recent packets that the relay had for that member, and that had not come. |
| RTX of a stream that was never offered passed every check. | It names no stream. | The judge finds the original by number and content, and all checks then apply. |
| No event from before a rebuild was asked for. | The record lacked the backup's time. | Only what no event had named by then is excused. |
| [A build that acknowledges too soon](../permissions.md) passed `muted` and `waiting`. | Few drawn rounds strand a moderated lesson. | The node `M` is such a lesson's owner, and a round in `make test` strands it. |
| `bystanders` passed a round in which three lessons each moved 18 times. | Each move of a herd would even the load out alone. | Rooms that go the same way within a second must together leave it more even. |
| No test failed without any of [three rules for falling links](../swinging-links.md#still-missed). | Each moves its scenario by less than the seeds do. | Each is played alone, and listed among the mechanisms. |
| A spoiled build passed bench's `identical`. | Not found. The check does trip on changed bytes. | A list of spoiled builds |

The audit also [reported a message as lost that was not](audit-judges-messages-by-device.md).

**Test:** `TestEveryCheckCanFail` and `TestEachLostOrChangedEventFails` in `tools/audit/judge`. With `-take-out`, `TestEachCheckTripsOnASpoiledBuild` in `internal/lab/bench` compiles ten faulty builds and plays them.
Each of the bench's five checks and the audit's 27 has tripped on its build. The checks that only sort out open bugs have doctored records alone.
The herd is "a move of all of a relay's lessons together" in the first of those tests, and the spoiled build now trips `bystanders` with three lessons too, in the one run that was played.
The three rules have `TestADownlinksFallIsReadFromItsArrivalsBeforeItLosesAny`, `TestALargeCamerasLossesAreNotAskedForWhileItFloodsAFallenUplink` and `TestOnlyTheSmallEncodingStaysInsuredThroughAFall`. Each fails with its rule taken out.

**Cost:** the new round takes 37 s.

**What failed:**

- A bucket that is never charged passed bench's `budget` at a ratio of 0.1, and tripped it at 0.01. A scenario shows that fault only if it asks for more than its budget.
- Stranding a lesson for 12 s tripped only `muted`. Each change waits 3 s before that build acknowledges it, so few were made. It takes 20 s.
- On full cores `bystanders` became a doubt. So the list needs idle cores, and CI checks only that it matches the code.

Nothing had checked the budget through a zone's fault. `TestTheBudgetHoldsThroughAZonesFault` in `internal/lab/bench` now pauses, cuts off and kills a zone of two relays. It found no fault, and failed a build whose new connections start with a full bucket.
