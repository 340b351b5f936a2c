# One place excuses a noisy host

**Problem:** CI's host steals up to 70% of the CPU in bursts, and refused two hand-ins of five. Tests had answered with [their own allowances](testers-of-fixes-stolen-time.md): seven thresholds in 326 lines.
Four checks could not fail once 10 ms were stolen, every `until` could last 150 s longer, and a run passed however many checks had no verdict. A model's review listed them.

## Options

| Option | Result |
| --- | --- |
| Raise the tests' own thresholds | Not built. Each test would still decide alone, and no line would name what was excused. |
| The runner excuses a whole job of timed tests | Not built. A fault test checks answers too, in the same run, so a wrong one would be excused. |
| Play each such test twice, once with no checks of time | Not built. It adds about 700 s of jobs, and a rare wrong answer in the timed run is still excused. |
| Timed tests have their own jobs, and mark their checks of time (chosen) | The runner excuses a job only if nothing unmarked failed in it. |

Go's output does not tell a test's own failure from its subtest's. So `timed.Missed` keeps the miss until the test's last cleanup, which knows whether anything else has failed.

**The share** is that of the job's worst 5 s, on its own lane, and the bar is 20%. A mean over the job would hide a burst: half of 10 s is 6% of an 80 s job.
Idle cores count as wanting one core, so at least a second must be stolen. No run of CI has tried the bar yet.

## What moved

| Check | Now |
| --- | --- |
| The stand-in's figures, and a cover's full rate in AV1 | `npm run bench`, with the same bounds. The gate keeps the encodings, the mute, VP8's rate and AV1's rule for a thin cover. |
| Resumes, lip sync, a death's 5 s, clocks, a renewed token, reports of healthy links | Checks of time with the same bounds. Those of `failover` and `pages` have new files, `resume` and `untroubled`. |
| The school's link | Judged over its first 15 s, with no stall left out. That form could not fail before. |
| The bench's and the election's "too slow to judge" | A miss, where it was a skip. |
| `reach_test.go` and `unsignalled_test.go` | They forbid a move for any cause again, as a check of time. |

The audit still calls a round inconclusive if its own links fell behind. It reads no stolen time for that, and its test fails if no round was judged.

## Two tests that missed their bugs

**A pause.** `silence.test.js` passed an SDK that took 90 ms of silence for a fault, because the relay's heartbeats fill every pause. The test now also asks the SDK about the longest gap in the real sound.
Hiding the heartbeats from the page was ruled out by reasoning: a stall of 200 ms would fail it.

**A still screen.** Its fixed hold of 0.8 s showed nothing if the takeover came later, and the bug costs Chromium only 1.2 s, which is within the 3 s.
The hold now lasts until the next relay's frame is decoded, and the page must follow within 850 ms. The second fault again comes just after a relay wakes.

| SDK | Chromium, from the hold's end | Firefox on its kept connection |
| --- | --- | --- |
| Sound, 2 runs | 259 to 529 ms | 346 and 355 ms |
| With no second request, 2 runs | 1,130 to 1,319 ms | 2,890 and 2,993 ms |

The first form ended the hold at the first frame, and the sound SDK once took 1,459 ms. Probably a second frame came before its reader was ready, and passed for a moving screen. That was not traced, and is within the 3 s. The hold now outlasts the last frame by 250 ms.

## Spoiled builds

Each ran once, on four cores of a shared virtual machine. "Stolen" is the worst 5 s, where the runner played it.

| Spoiled | What tripped | Stolen |
| --- | --- | --- |
| A takeover waits 3.2 s | Every resume of `moves`, `resume` and `still-screen`, at 3.6 to 4.3 s, and the eleven packets on TURN. The bench's resumes. | 0 to 3% |
| It waits 5.5 s, a recorder's claim lasts 6 s, and the export's sound is 150 ms early | Both deaths' 5 s in `recording`, and lip sync, for want of flashes in step | 0% |
| The same | The same, and the job had no verdict | 26% |
| A token is renewed in its last 15 s, and any queue is called full | Both checks of `untroubled` | 2% |
| Reports add 1% of loss | Its report without trouble | 0% |
| 90 ms of silence is a fault | `silence`, which had passed that | 0% |
| The SDK says `reconnecting` for no reason | `silence`, at both ends | 0% |
| A standby's connection has 20 ms to come up | The first connections of `clocks` | 15% |
| A resting sender has no silent track | The slip in `clocks`, by its unmarked check | 4% |
| A cover in AV1 is always thin, and the stand-in sends a third less | Both benchmarks | |
| A standby takes each new room | The four tests of `unsignalled_test.go`, the late lessons of `reach_test.go`, and the full disks' lesson | |
| An owner waits 9 s to ask about unreached clients | The joins' 10 s | |
| No node suspects the store's leader | The election, before its late answer was marked | |
| Every other read of attendance is refused | The one try | |
| The estimate is always 20 Mbit/s | The school's downlink | |
| No node gets ready | The bench's set-up, by an unmarked failure | |

No build was spoiled for these at first: the full disks' pending write and early refusals, the bench's late batch and its two checks beside a lagging generator, too few early elections, and a cover's size after a move. [A tester did that later](testers-of-promises-and-excuses.md).
Two spoils tripped nothing at first. A needless takeover was dropped by the check before its write. An estimate of eight times the true one, with the true pace, still kept the school's link in bounds.

The sound product passed the timed Go jobs of the bench, the school, the nodes and the full disks once, without the race detector, with up to 34 to 68% stolen. It passed each browser test that changed.
Under the race detector, four at once on four cores that also ran other tests, three late lessons of `reach_test.go` moved and failed it. The cause was not traced, and that is why the check had once been dropped. Two at once on idle cores, which is a lane's ratio, it passed three runs of three.

## Ceilings

`knownbug.Over` gives a figure its bound and a ceiling. A single run of `sim` is drawn anew by any change, so its ceiling is 1.3 to 2.2 times today's figure. Those of pure rules are closer.
The worst resume under a small budget lasts as long as its run, so that test bounds the median too. Tests in real time have wide ceilings: large messages took 4.8 s in one run, and have 15.
Bugs whose tests give only yes or no have none. Nor have `slow-disks`, `offer-waits-out-back-off`, `resends-leave-late` and `resume-on-saturated-cores` yet.

## What failed

The runner first excused a JavaScript file that crashed after a miss, since Node reports no crash of a file that already has a failed test. Its own test showed that. A timed file now says that it ran to its end.
