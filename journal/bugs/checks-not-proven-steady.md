# Some checks in real time had been eased, and their strict forms are not proven steady

**State:** open. Each strict form runs beside the eased one, and its failure does not fail the run. Take a mark off once that test has passed many runs on a busy machine.

**Found by:** a model tester, who compared the tests with their earlier forms.

| What was eased | What could slip through | The strict form |
| --- | --- | --- |
| The school's link is not judged around a stall of the machine. | An overflow after a stall | The part "with no stall excused" of `TestThirtyStudentsOnTURNDoNotSwampAFullLink` |
| Two tests of a closed standby turn the control channel off. | A needless move | `TestALessonWithOnlyItsChannelsStaysAwayFromAClosedStandby` |
| Pages that alter their WebSockets turn it off for all their cases. | Faults of mutes, covers and withdrawn pictures | "with the control channel" in `choice.test.js`, `cover.test.js`, `elements.test.js` and `withdrawn.test.js`. These play the main cases, not all. |
| A cover is no longer told a wrong offset. | Steps back | The same case of `cover.test.js`. [Firefox has a bug](wrong-offset-steps-back.md). |

`TestThePromisesHoldOnTURN` had stopped growing bonds. Its part `bonds` now guards them. That form passed 20 runs of 20, four at once on three cores.
