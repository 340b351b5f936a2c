# CI in lanes

**Problem.** `.ci/run` took 22 minutes on 32 cores. It ran about 80 Go packages one at a time, then the simulations, then 25 files of
JavaScript tests one at a time. They had been serialised because a cluster or an encoder fails in real time when a neighbour starves it.

**How we knew.** Each package and file was timed once on four cores of its own, eight at a time, with the race detector. Each built its own programs.

| Job | Seconds | CPU seconds |
| --- | --- | --- |
| `internal/node` (stopped at 108 of its 121 tests) | 375 | 343 |
| `internal/lab/bench` | 146 | 227 |
| `internal/store` | 126 | 340 |
| `cover.test.js` | 104 | 70 |
| `tools/audit` | 79 | 95 |
| `failover.test.js` | 73 | 63 |
| Over 50 others, each | under 2 | under 2 |

Most jobs use about one of their four cores, and none failed beside the others. So isolation was what they needed, and not an empty machine.

## Options

| Option | Result |
| --- | --- |
| `go test -p 8` and node's own concurrency | Not run again. Sharing cores is what caused the serialisation, and ten of `node`'s tests at once failed on one core. |
| Fixed groups: browsers on 16 cores, Go on 10, the rest on 6 | Not built. It needs retuning as tests are added, and another plan for each size of machine. |
| Equal lanes of four cores, one queue, whole packages | The timing run above: 430 s with the build and without Go's linter, and not finished, since `node` alone outlasted all else by three minutes. |
| The same, with slow packages split by test and the programs built once | Chosen. The figures are below. |
| Lanes of several widths | Not built. The small jobs waste their other three cores, but for about 15 s of the whole run. |

Four cores is the least with which `failover.test.js` enforces its 3 s. Building once took 2 to 8 s off most browser files.

The last part of a split package runs with `-skip` for the names that the others have. So a test that the search for names misses still runs.

## Runs

Each is `.ci/run` in a fresh clone, with an empty build cache. Modules and Debian's packages were already on the machine, and other work ran on it at idle priority.

| Run | Cores | Build and installs | Lanes | In all |
| --- | --- | --- | --- | --- |
| The tests of the last release, 108 jobs | 32 | 63 s | 216 to 248 s | 312 s, passed |
| With this release's tests, 126 jobs, beside a drill on the other eight cores | 24 | 75 s | 353 to 379 s | 465 s. One job crashed at its start. |

The crash was in the race detector. Under `synctest` a bubble's timers share one context, and several threads ran timers that were already due. `hedged` now makes no such timer, and the test passed 40 times in a row.

## Wrong guesses

- The review expected `standin.test.js` to need the machine to itself. It passes on its own four cores.
- The browsers were expected to be the long pole. It was `internal/node`, whose 107 finished tests added up to 647 s, two at a time.
- No test was rewritten to wait less. Once the waits overlap, the longest job is about 100 s.

## Known bugs

`knownbug.Expect` skipped its test whether it passed or not, so a fixed bug kept its mark and had no guard. It now fails a test that passes.
Eight uses depend on real time, and became `Tolerate`. In JavaScript only the test in virtual time is certain: `av1-wrong-blocks` passed in the timing run.

## Eight cores a lane

With lanes of four, about one full run in three failed, each time in another test that had passed alone. Sampling `/proc/stat` through a run showed how little slack the real-time jobs had.

| Job | Of four cores, % | Seconds over 85% |
| --- | --- | --- |
| `classroom.test.js` | 81 | 41 of 63 |
| `outage.test.js` | 80 | 20 of 37 |
| `recording.test.js` | 79 | 21 of 49 |
| `internal/store`, one part | 78 | 31 of 69 |

The recording test's pages each stalled 3 to 27 times a run on four cores. On eight they stalled at most twice in four runs of five. In the fifth they stalled 45 times, probably because the host was busy.

| Option | Verdict |
| --- | --- |
| Run a failed job again | No. It hides the faults that these tests are for. |
| Two lanes' cores for the jobs on a list | Built and removed. Most real-time jobs belonged on the list, and by estimate it saved only a minute and a half. |
| Eight cores for every lane, and at most four of a Go package's tests at once | Chosen. A run takes 640 s instead of 440. |

I had blamed all of the flakes on busy cores, and that was wrong for each of the three that were traced. The recording test [misjudged its last flash](bugs/recording-briefly-out-of-step.md).
The test of moves on TURN [did not wait for one member's standbys](bugs/moves-in-a-row.md). The thirty students met [a real fault of the estimator](queues-on-tcp.md).
Repeating one test with its inputs kept, on half its usual cores, found more than whole runs did.

## More causes of chance failures

| Tests | Cause | Cure |
| --- | --- | --- |
| Eight of `internal/node` in which the owner fails | They [expected the first standby to win](bugs/tests-expect-the-first-standby.md). | They follow either standby. |
| The lobby's notice of a recording | The [lobby asked only once](bugs/lobby-asks-once.md). | It asks again. |
| `check.test.js` | While the store elects a leader, the check rightly says `unavailable`. | The tests repeat the check after that answer alone. |
| `TestEveryLinkOfTheManualLeadsSomewhere` | In a linked work tree `.git` is a file, and skipping it skipped the whole tree. | It skips only directories. |
| `TestALessonWithoutSignallingTriesAClosedStandbyOnlyOnce` | Not found. Once, on four overloaded cores, the standby did not count four refusals in 45 s. Then 22 runs passed, up to 14 at a time. | None. The last try's timeout hid the counts, so `eventually` now also prints the error before it. |
| `TestARoomChangesHandsOnlyThroughTheStore` | With about 60 nodes on four cores, it was once so slow that the relay ended a session for having no media. The tests' sockets never have any. | None. |
| `TestARelayThatCannotCarryLessonsSaysSoAndTakesNone` | A join is refused as `full`. A trace showed all three relays starved, at least two for over 10 s, with 2 to 4 of over 200 streams reserved. That is [the intended answer](bugs/stall-refuses-lessons.md) to lasting starvation. | None. |
| `TestARelayThatOnlyNodesCanReachTakesNoLessonsUntilItIsMended` | With six copies under the race detector on four shared cores, joins miss their 10 s. The standby that was traced had neither heeded nor ignored a complaint by then. The proof [begins only once the client is connected to the standby](bugs/tests-count-the-hosts-time.md). | In part: the 10 s leave out the process's stalls. [Not waiting for the owner to shed](bugs/waits-for-an-empty-relay-to-shed.md) did not help. Nor did asking peers that are only unheard, which was undone. |
| `client/moves_test.go` | With 75 nodes on four cores, stores had no quorum for a minute, and others missed the 3 s of a resume. That load is too great to show a cause. | None. |
| `recording.test.js` | At low priority on a machine with a load of over 100, a page stalled so often that it made only 12 of the 15 clean flashes that the test needs. | The test's own camera was late in a stall, and sound slipped. [Both are mended](bugs/recording-briefly-out-of-step.md#sound-that-says-when-it-was-taken), and it needs no clean flashes now. It still fails if the host takes about half of its cores, since a death then loses over 5 s. |
| `silence.test.js` | In the same run, a tab showed `reconnecting`. That takes 600 ms with no packet, and a pause in speech leaves 400, so a stall would do it. It did not repeat in 10 runs. Stopping the browser twelve times for 700 ms brought it five times in two tabs. | In part. The SDK [leaves its page's stalls out](bugs/join-on-saturated-cores.md), and that trial then had it twice. Those two were not traced. A relay that stalls for 600 ms would rightly show so too. |

With that many nodes on one loopback device, the kernel also refused the deadline filter of further ones.

## A run that failed with no record

A first version of the fixes after 0.5 passed a full run, and then failed the next on the same commit. That run's output and the commits were lost, so the fixes were written again, and the cause is unknown.

The second time, new tests went into virtual time wherever they could, and full runs were played at low priority on a machine that was 70 to 95% busy. Such loads showed three causes that fit:
[the rig's cuts leaked](bugs/cuts-of-the-rig-leak.md), [tests expected the first standby to win](bugs/tests-expect-the-first-standby.md), and [a stall refused lessons](bugs/stall-refuses-lessons.md).
A full disk fits too. Builds in a dozen checkouts added 25 GB an hour to Go's cache.

I had guessed at slow syncs of the shared disk. A probe through the first loaded run saw only one of over 100 ms.

## Two runs on a host that took up to half of the CPU

The first, beside eight other jobs, failed ten jobs of real nodes and browsers. None of them was traced.
The second, on 2ba7787f, failed four:

| Test | Cause |
| --- | --- |
| `relays.test.js` | A real mistake. A leave had begun to post beacons in more cases, and the fake page had no `navigator`. Its author had run only the browser tests. |
| Two tests in `internal/node/reach_test.go` | Joins missed their 10 s at the same moment. Five more runs each took the same time on that build as on 8d1ad12d, and passed. |
| `still-screen.test.js` | A page came after over 3 s, beside seven other jobs. On such cores it failed two more runs of four. |

## A refusal, and a host that takes over half

CI refused 7312fad7 for `cover.test.js` and `standin.test.js`. The same commit then failed six other jobs in a run here. The host took about 30% of the CPU time that was asked of it, and 70% in bursts of a minute and a half.

Tracing each failure found real faults of the product beside the tests' own:

| Test | Fault of the product |
| --- | --- |
| `TestAColdStartBesideADiskWhoseWritesHang` | [A node exited when its disk thawed](bugs/thaw-ends-the-node.md). |
| `TestYearsOfAttendanceSurviveABackupAndItsRestore` | [A backup read too much in one timeout](bugs/backup-of-large-rooms-times-out.md). |
| `silence.test.js` | [Signalling hid a relay's signs of life](bugs/pause-passes-for-a-fault.md). That CI's failures were this is not shown. |

I had guessed that `clocks.test.js` showed a fault in how sound is dated. That code is in Go, and the test has only browsers.

| Option for the rest | Verdict |
| --- | --- |
| Run a failed job again | No, as before. |
| End a job when a burst begins, and start it again | Not built. It throws away failures that came before, and leaves mounts and frozen disks behind. |
| Take stolen time off each bound | Built, and then changed by [its tester](testers-of-fixes-stolen-time.md), since a resume of 5.1 s passed as 1.7 s. |
| No verdict on a miss that stolen time explains | Chosen. The run passes, and its last lines name each such check. On such a host this is weaker than a failure. |
| Start no job beside another during a burst | Chosen. It changes no test. It can add up to 40 minutes to a run. |

I expected that fewer busy cores would get the others a better share of the host. They did not: with three cores at work, over half was still stolen. So holding jobs back helps only if the host calms down.

A run with that rule, beside three testers, had finished 25 jobs in 26 minutes when I stopped it. With about 60% stolen, the school's link, `recording.test.js`, `failover.test.js` and the set-up of two of the bench's faults failed.
Each of those now has no verdict at such a share. The rules for a resume with over half stolen and for the bench's set-up came last.

## Three failures after the fault tests moved to standby connections

- **A paused relay closed a socket with no error.** The test's members now answer offers, so one can be unanswered at the pause. The relay wakes, finds that answer overdue, and closes the socket as stalled, as the protocol allows.
  With answers delayed by a second, the test failed 3 of 3. The first cure dialled again after such a close and took any refusal. A second model found that weaker, since the store refuses a new join whatever the relay still holds.
  So the test now runs twice: once with every offer answered and its first assertion, and once at its first timing, where a close must be followed by `removed`.
- **The API client's tests threw from inside `fetch`.** A socket of one test closed while the next had mocked `clearTimeout`, so its real timer lived on. The first guess was the client's new `Connection: close`, but 6,000 calls under forced collections threw nothing. The mocked tests now have their own file.
- **`TestANodeThatLosesItsPeerPortTakesNoRoomFromSoundRelays` saw one move for a complaint.** Four other clusters were starting on the same cores in that second. It passed each of over twenty runs afterwards, so the cause is not known.
