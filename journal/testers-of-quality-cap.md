# A model tested the cap, hidden tabs and the bill

The tester was a model that did not write [the feature](quality-cap.md). It ran `brightrelay dev`, Chromium and Firefox as separate processes, on four cores of a busy machine.
Its pictures were new: a film from a hand-held phone, a dim and noisy portrait, a still photograph, and a canvas with text. It measured no PSNR.

## Finds

| Find | Cause | Outcome |
| --- | --- | --- |
| A Firefox camera in VP8 that had shrunk to 540 lines stayed there, for all 42 s under `thrifty`. Under `best` it had 720 again after about 22 s. | The cap is lifted for a shrunken picture, but only Chromium says `qualityLimitationReason`. The cap held the quantizer at 43, which is too coarse for the browser to scale up. | Fixed: where no cause is named, any smaller picture lifts the cap. It was back after about 16 s. A Firefox that is short of CPU now saves nothing. |
| The sizing page's mix has 4.32 streams a lesson, not 4.23. | Arithmetic. | It says 30 machines, not 29. Its other sums are right. |
| The reports of a lesson's two halves had 100.7% of its bytes. | A sample on the border is in both. | [Each now has its share](rechecks-of-wrong-answers.md). |

## What held

- **The bill.** nftables counted what three relays sent in a lesson of three, through 6% loss and three takeovers, the last by the first owner.
  It had 36.15 MB of RTP and RTCP, the metrics 35.87, and the report 34.84. Another 1.0 MB left those relays as STUN and DTLS, which no cause counts.
- **The cap,** in 13 lessons, some with a failover and a change of tile. Chromium kept 720 lines with no further keyframe, in both codecs.
- **The setting,** with 12 good and bad values through the command and the API.
- **The classroom's hidden tab,** in a class of three with a screen and a camera beside it, and with that camera in picture-in-picture. With every tab hidden, cameras were still sent for the recorder.
- **`npm run faults`,** with hidden tabs in both browsers: 8 resumes after a kill or a pause, the worst in 985 ms.
- **The new tests** of hidden tabs, the cap in a browser, half sizes and bytes each failed with their rule taken out. The tests that the feature changed are as strict as before.

## The return of a hidden tab

From being shown to the first painted frame, at 720p. The tutor's link was `clean`, and the target is 700 ms. **Slides missed it now and then.**

| | The student's link | ms |
| --- | --- | --- |
| A camera, Chromium | `clean` | 262, and 305 after 35 s hidden |
| | `mobile15` | 345 to 482, of 5 |
| A camera, Firefox | `wifi8` | 564 to 633, of 3 |
| Slides that turned meanwhile, Chromium | `clean`, in VP8 | 425, 615 |
| | `mobile15` | 623 to **751**, of 6 |
| The same, Firefox | `clean` | 675, **758** |

The first frame was always the new slide.

That frame waited out the screen's buffer of 180 to 400 ms, though there was no picture to keep steady. A screen that is off now has no buffer until its next frame, and regrows it as after a failover.
By `web/test/slides.bench.js`, with a moving screen of 270 lines, six returns each: Chromium on `mobile15` took 522 to 620 ms, and now 231 to 265. Firefox on `clean` took 413 to 516, and now 253 to 363. The slides of 720p above were not run again.

## Leads

- A camera gets 6 s at the full rate after each keyframe, so a class whose speaker changes often should cost more than the sizing page says. Not measured.
- Firefox counts no keyframes, so it gets no such seconds. One keyframe under the cap took its quantizer from 8 to 61.
- A still picture in VP8 fell to 15 frames a second under the cap, but did so under `best` too. The machine was too busy for a verdict.
- Not run: the viewer's cells with two cameras or a class, and Firefox's own picture-in-picture.
