# Tests on a busy host

## The problem

CI's host takes up to 70% of the CPU in bursts. Two hand-ins in a row were refused for one test each, and both tests had passed on a calm machine.

## Playing a busy host

`make test STEAL=0.5` puts a real-time thread on each core, which spins for that share of the time. Most stalls are about 20 ms on one core, and one a second is about 100 ms on all.
The threads block Go's signal for preemption and spin without a function call, or the runtime would end each stall after 10 ms. A probe lost 48% of its time at 0.5, in gaps of up to 220 ms.

## Waiting for a calm one

| Option | Verdict |
| --- | --- |
| Start no job beside another, for the first 40 minutes | The earlier rule. A job alone on a starved host fails as readily. |
| Wait until a fixed time in the run | A burst after that time is met with no patience left, though none was used. |
| **Wait for 30 minutes in all** | Chosen. With 5 for the build and 45 for the tests on a host that is always busy, that fits CI's 90. |

A waiting lane spins. A host steals nothing from an idle core, so a sleeping runner would find it calm at once.

## The tests

| Test | Cause | Change |
| --- | --- | --- |
| `TestAThrottledViewerHoldsBackOnlyItsOwnResends` | [It filled its rig's send buffer](bugs/throttled-test-fills-its-buffer.md). | The slow class is bounded. |
| `TestShortRoundsFindNothing` | That no round could be judged was a plain failure. | It is a miss of time: a failure on a calm host, and no verdict on a busy one. |
| `TestATicketIsOneDial…` | A dial may be told `queued` before its answer, and a ticket may get 204. | The package's `post` leaves out the first, and asks again after the second. |
| `TestThePromisesHoldOnTURN` | The bench read its clock after a witness had answered, so a slow answer made the witness seem to have started late. | Both read their clocks as the question is asked. |
| The seven of `client/moves_test.go`, and `TestANodeThatIsCutOffHoldsNoClient` | Their bounds of 3 and 10 s were plain failures. One resume missed with half of three cores taken. | The bounds are the same, and marked as checks of time. A resume that never comes fails on any host. |
| The Python example's | A stall puts a gap into speech, and the recognizer heard "forty the five". | It is a test of its own, and the words are a check of time. No caption or no answer fails on any host. |
| The audit's check of stale packets | A stall of the audit's own publisher made a repair seem 3.01 s old. | As for a resume, a round whose stalls explain the excess has no verdict. |
| `TestSalvageGetsPastADamagedPage` | [The product lost data](bugs/salvage-misreads-its-log.md). | The test is unchanged. |
| `TestACrowdIsNotTurnedAway…` | A dial was refused. By reading, a starved node takes over 3 s to gather the 16 that make a crowd. | A refusal is a miss of time. Every dial is checked, where it was the last. |
