# Some checks in real time had been eased, and two strict forms are still no guards

**State:** open for a real Firefox with a wrong offset. The others are guards again.

**Found by:** a model tester, who compared the tests with their earlier forms.

| What was eased | What could slip through | The guard |
| --- | --- | --- |
| The school's link is not judged around a stall of the machine. | An overflow after a stall | `TestACrowdOnTURNDoesNotOverflowItsLinkAfterAStall`, in virtual time, for the downlink. An estimator that ignores queues ten times as long after a stall drops 28% there, against a bound of 2. |
| Two tests of a closed standby turn the control channel off. | A needless move | `TestALessonWithOnlyItsChannelsStaysAwayFromAClosedStandby`. It reads the standby's count of complaints, since a swamped machine moves rooms for other causes too. |
| Pages that alter their WebSockets turn it off for all their cases. | Faults of mutes, covers and withdrawn pictures | "with the control channel" in `choice.test.js`, `cover.test.js`, `elements.test.js` and `withdrawn.test.js`. These play the main cases, not all. |
| A cover is no longer told a wrong offset. | Steps back | The same case of `cover.test.js`, and `merge.test.js` in virtual time [for Firefox](wrong-offset-steps-back.md), which had the fault. |

The browsers' cases wait for conditions, and bound no time. Each passed at least six runs of six on four cores, most of them with no idle time.

`TestThePromisesHoldOnTURN` had stopped growing bonds. Its part `bonds` now guards them. That form passed 20 runs of 20, four at once on three cores.

The school's link is now [judged whole, as a check of time](../one-excuse.md).

**What is left:** "nor does Firefox's" in `cover.test.js` may still fail without failing the run. It passed six runs of six, but a starved encoder is a queue in one encoding, and with the wrong offset that misleads both measures.

**What failed:** the uplink in virtual time dropped half of its packets. The simulator has no TCP, whose backlog is what slows such a publisher, so that says nothing of the product.
