# Tests of joins, resumes and reports counted the host's stalls against the product

**State:** fixed in part. The tests still fail when the host takes about two thirds of the CPU. No fault of the product was found.

**Found by:** full runs of CI on a virtual machine whose host took 30 to 70% of the CPU, in bursts. A model traced them.

**How it showed:** joins in `internal/node/reach_test.go` missed their 10 s, and pictures in `still-screen.test.js` and `failover.test.js` their 3 s. `pages.test.js` found "Their link was full" in a report.

**Cause:**

- **Joins.** One that moves off an unreachable relay takes 3 to 4 s, mostly for ten questions to the standby. Those count only once the client is connected there. In the starved join that was traced, that took 9.8 s: the standby's offer came with the client's second try, and the handshake took 4 s. The owner also asks no standby that it has not heard for 300 ms.
- **Resumes.** No one step waited. In a resume of 7.2 s, the takeover took 2.3 s, and a page took 0.45 s over what usually takes 15 ms.
- **The still screen's test** paused each relay 40 to 80 ms after it woke the last, so takeovers took 0.8 to 1.1 s in place of 0.3. It turned its page only after the fault, in a race with the one request for a keyframe. It also timed its own polling.
- **The pages' test** forbade a full link anywhere in the lesson. Packets really wait while the host stops a relay, the emulator or a browser. Its token of 15 s also expired once before the tab had opened.

**Fix:**

- The joins have 10 s in which their process runs. A ticker counts those.
- The resumes leave out the steal of the core that lost most (`web/test/lib/steal.js`). With no steal, that is the wall's clock.
- The still screen's test waits for both standbys, turns its page at the move, and takes the time in the page.
- The pages' test always forbids a queue on the cut link from the cut on. It expects an otherwise clean report only if the host has taken under 150 ms. Its token lasts 40 s.

| Test | Noise, beside the host's own | Failed before | Failed after |
| --- | --- | --- | --- |
| `TestTheUnfitOneOfTwoRelaysTakesNoLessons` | Stopped 40% of the time, for up to 0.3 s | 1 of 6 | 0 of 6 |
| The same | Stopped 55 to 60% of the time, for up to 1.5 s | 11 of 13, 8 of them on joins | 4 of 9, 2 of them on joins |
| `still-screen.test.js` | None | 1 of 4 | 0 of 4 |
| "failover in Chromium on mobile15", the same runs by both clocks | None | 2 of 6 | 1 of 6 |
| "what the pages say" | None | 2 of 4 runs of CI | 0 of 8, two of them in its final form |

**Cost:** on a host that steals, a resume that is slow only by the product's timers is excused by the stolen time, and a false incident outside the cut goes unseen. The ticker would also excuse nodes that fill every core. `pages.test.js` takes up to 25 s longer.

**What failed:**

- The resume that still failed took 14 s, of which the host took 9.
- Under the heavier noise, stores had no quorum for 45 s. Once the unfit relay was fit again for a moment, and took two lessons. That was not traced.
- Once in CI a still screen's element was empty after a move. That did not repeat.
- Without the SDK's [second request for a screen](first-frame-before-the-move.md), the test fails only 1 run of 3. So did its earlier form, perhaps from steal. A takeover that comes after its hold of 0.8 s shows nothing.
- Busy loops and stop signals are no steal, so they still fail the browsers' tests.

**Since then:** no test reads stolen time, and [only the runner allows for it](../one-excuse.md).
