# Slides

## The problem

Tutoring is mostly slides, and the core had been fitted to cameras. In real Chromium at 15% loss, slides froze a quarter of the time, at 36 dB against a clean link's 41.5.
A page never appeared at all for a student on 1 Mbit/s, or from a tutor on 500 kbit/s.

A page of text is 80 kB at 720p and 150 kB or more at 1080p. It leaves at once, at 24 dB, and turns sharp over 3 s. A keyframe is as large. Nearly every keyframe was asked for
on a guess, waited out its age in the relay's queue, and so provoked the next.

## The limit

With ideal repair at 15% loss, a page at 720p needs 250 ms at the median, and one in twenty needs 500. So no relay can avoid a stall at each page, and only the viewer's buffer can hide it. The SDK gives a lossy
screen 400 ms. What remains is broken chains. A packet may not be resent after 400 ms, and each break costs about 1.3 s: 0.9 s until the keyframe is whole, and
0.4 s in which the encoder drops frames to pay for it. So frozen time is about 2.2 points for each break a minute, and the breaks are what to count.

| | Breaks a minute in `sim`, with Chromium's frame sizes | In Chromium |
| --- | --- | --- |
| 15% on the viewer's leg | 0.8 | 1.2 to 2.2 |
| On both legs | 1.5 | 2.1 to 2.5 |
| On the viewer's leg, at 150 ms | 3.3 to 4.1 | not run |

With loss on both legs, most breaks are packets that the uplink repaired late. Their age runs from when the gap showed, so they get one try on the way down, or two.
[repair-roofline.md](repair-roofline.md) has the limit for cameras, and [the figures](../docs/performance.md#what-a-student-sees) say where we are.

## Each rule's gain

Taken out one at a time in `sim`: pages of 150 kB every 10 s, two seeds of eight lessons. Entries are keyframes a minute; the worst wait for a page, in seconds. The runs end after 69 s.

| Rule | Link | With it | Without |
| --- | --- | --- | --- |
| No keyframe on a guess | 15% loss at 150 ms | 7.5; 3.7 | 17; 3.7 |
| Ignore a viewer's request while a page is under way | 1 Mbit/s down | 0; 2.6 | 6.9; 2.6 |
| Ask the publisher for 2.5 s | 800 kbit/s up | 0; 2.9 | 9.2; 40 |
| Give up the rest of a broken chain | 500 kbit/s up | 3.1; 31 | 15; never |
| Do not ask again while the keyframe may be on its way | 500 kbit/s up | 3.1; 31 | 13; never |
| A first send may wait 4 s | 500 kbit/s down | 0; 4.5 | 30; never |
| The first 3 s of that pause nothing | 500 kbit/s down | 0; 4.5 | 1.9; 21 |
| The backlog holds up a camera by 150 ms at most | 1.5 Mbit/s down | No late frames of the camera | 2.1% |
| A limit of 1.65 Mbit/s | 4.5 Mbit/s up | Nothing resent | 84% resent |

The stand-in's pages keep their size at any rate, so 500 kbit/s up is at the edge of what a 3 s history can deliver. Real Chromium makes smaller pages there, and each appeared within 6 s.

Their prices are a later recovery when a chain does break, a screen that can be 4 s behind on a slow link, and a cap on the camera and the screen together.

In Chromium at 15% on the viewer's leg, these rules took slides from 26% frozen to 2 to 9%. The SDK's buffer then took them to 1.6% on the seeds that I worked with, and to 3.7% on six fresh ones. It took the delay from 300 to 460 ms.

## What else was tried, with loss on both legs

Real Chromium, four seeds of 200 s each, two variants side by side on one machine. A mean is good to about 1.3 points frozen and half a keyframe, so only the first two rows of each group say much.

| Variant | Frozen % | dB | Keyframes a minute | Concealed % |
| --- | --- | --- | --- | --- |
| The rules above | 7.8 | 39.4 | 2.9 | 0.8 |
| **A careful pace still has room for a page** | 6.9 | 39.8 | 2.3 | 0.8 |
| That, a tenth of the accepted risk, 300 kB of tokens kept, and more time for a last NACK to cross a copy | 7.7 | 39.5 | 2.2 | 1.1 |
| That, and a limit of about 1.4 Mbit/s | 5.9 | 39.3 | 1.6 | 1.2 |
| On other seeds: the second row again | 6.6 | 39.8 | 2.1 | 0.6 |
| **Without telling the publisher a short round trip** | 6.9 | 40.3 | 2.5 | 0.6 |
| A limit of 2.1 Mbit/s | 8.1 | 40.0 | 3.1 | 0.7 |
| Only the time for a last NACK | 7.4 | 39.5 | 2.2 | 0.6 |

All but the row that says otherwise had the [short round trip](uplink.md#a-short-round-trip-for-a-lossy-publisher). Chromium takes its resends out of a screen's low limit, so that costs it half a decibel, and is now off during a share.

`sim` said that the careful pace did not matter. The relay's own log in Chromium said otherwise: 11 of 33 breaks came while lost feedback had made the pace careful, at as little as 350 kbit/s,
which was reckoned from the still screen before the page. My first version also let the estimate grow to a page's rate, which overflowed a 550 kbit/s link.

Asking ahead for the lost end of a page gained nothing in `sim`, and was deleted: the next frame shows the gap soon enough.

## A link that is both thin and lossy

A page takes 1.6 s on 1 Mbit/s, so most of it leaves the relay past the age limit, and then one loss breaks it. Age does not run at the publisher, though. A browser paces at 2.5 times its limit, so a limit of
0.4 of the viewer's link makes the page wait there. The price is everyone's sharpness. Real Chromium on 1 Mbit/s with 2% loss, four runs each:

| The limit is lowered | A pair at 720p: frozen %; dB; keyframes a minute | A class at 1080p: pages that the slow student saw; their mean wait; the classmates' wait |
| --- | --- | --- |
| Never | 32; 35.0; 3.9 | **6 of 36**; 3.7 s; 1.4 s |
| Always, as far as 300 kbit/s | 51; 30.6; 0.3 | All; 3.2 s; 1.9 s |
| Always, as far as 480 | 38; 32.7; 0.8 | All; 3.8 s; 2.1 s |
| Only for that viewer's keyframes | 38; 34.1; 5.6 | All; 3.5 s; 1.5 s |
| **Only after a keyframe has failed, or if a page takes over 1 s** | 35; 34.5; 4.1 | All of 18; 3.2 s; 1.7 s, with 1.2 s as that time |

I built the second row first, because `sim` has no picture, and there it took keyframes from 11 a minute to none. The browser showed what that costs. The rule is now the last row.
At 1080p every variant that works still made 14 to 24 keyframes a minute, and I did not find out why. Chromium speeds up to empty its pacer in 2 s, which may be the cause.

The limit goes by the last rate at which the link showed a queue. By the estimate, which drifts to 3 Mbit/s between pages, a lecture in `sim` had 2.9 keyframes a minute against 1.7. There is no slack in the 84% of that rate which a page may fill: at 92%, a link of 1.2 Mbit/s had 3.9 keyframes a minute against 0.2.

## The wait of a removal

A removal is acknowledged once a former owner can send nothing more. Reckoned from each packet's arrival, a queue of 4 s would have added 2 s to that wait. It runs instead from the publisher's newest packet.
A page may wait as long as its publisher is still sending, and a relay that wakes from a pause, or whose publisher has left, sends none of it after 2 s.

## A still canvas

A canvas gives a frame only when it is drawn on. Chromium's encoder then has nothing to make a keyframe of, so a latecomer's board stayed blank for good. Frames decoded in 4 s by a new connection:

| | Chromium 156 | Firefox |
| --- | --- | --- |
| Nothing done, or a `contentHint` | 0 | 5 |
| A minimum frame rate as a constraint | 0 | refused |
| `requestFrame()` on a timer | 0 | 5 |
| Drawing on the page's canvas | 16 | 5 |

Drawing on someone else's canvas is not ours to do, and fails for WebGL. So the SDK reads the track's frames, and repeats the last one every 250 ms. The board then came 0.1 s after a join, 0.2 s after its tile was shown again, and 0.7 s after a kill.

A still tab at 1080p, which Chromium repeats by itself, was back 0.8 to 1.8 s after a kill at 15% loss, in six runs.

## After AV1

[AV1](av1-screens.md) took away most of the encoder's drops. The freezes that were left were each matched with the relay's log, and attacked by cause. Entries are frozen %; concealed %; dB in real Chromium, from one to three runs of 60 to 360 s.

| Cell | Cause | Rule | Before | After | Price |
| --- | --- | --- | --- | --- | --- |
| Beside a camera on 1.5 Mbit/s | A page takes 330 ms, and the buffer was 180 | The buffer follows the slowest recent page | 3.9; 0; 45.3 | 0; 0; 44.9 | 200 ms of delay |
| 1 Mbit/s, 2% loss | The limit was reckoned for 150 kB, and starved the encoder | That buffer, and a limit by the screen's own pages, only while it is still | 6.8; 1.6; 40.2 | 2.5; 0.3; 43.8 | 180 ms of delay |
| 800 kbit/s up | A page overflowed the uplink, took 1.2 s in place of 0.6, and took the sound with it | The limit of a still screen is its uplink over 2.5 | 11.8; **3.8**; 41.6 | 9.6; 0.3; 41.5 | The encoder drops frames instead |
| 15% at 150 ms | Insurance had emptied the bucket, which looked full against a still screen's rate | Tokens are saved for a page, and its packets accept a tenth of the risk | 2.6; 0.4; 44.6 | 2.4; 0.5; 44.7 | None seen |

The last gain is within Chromium's noise. In `sim`, altered to have AV1's frame sizes, saving tokens alone took breaks at 150 ms from 4.1 to 2.6 a minute, and a fifth of the risk alone took them from 0.56 to 0.26 at 70 ms.
With VP8's sizes the two together saved a tenth to a quarter of the breaks. In Chromium, VP8 with loss on both legs froze 11.1% with all of this section's rules and 11.2% without, in four paired runs on machines that were short of CPU.

What failed:

- **A short round trip for the publisher, now that sharpness was to spare** (in ca5dfc2). With loss on both legs, 1.1% frozen became 1.6% when it was told 60 ms, and 2.1% at 25 ms. The resends come out of the encoder's rate, which then drops frames after a page. `sim` had promised a fifth fewer breaks.
- **Judging the uplink by its trains alone** (the same commit). Under jitter they read 1 to 3 Mbit/s for a link of 4, and slowed pages for nothing. A queue must now have shown the limit.
- **A higher limit on 800 kbit/s up.** At 420 kbit/s the freezes fell to 6.9%, and 2.1% of the sound was concealed. I kept the sound.
- **Leaving a page's last packets unrepairable, at a tenth of a break for each page,** to keep the limit higher (also in ca5dfc2). Seven runs had 0.7 keyframes a minute and 3.4% frozen, against none and 2.5% in two without, and no more sharpness.
- Insuring small packets more, or sending each twice, gained no more in `sim` than the lower risk for all.

## A slow student's first page

In `real-lessons`, a student on 1 Mbit/s with 2% loss must see a page of 150 kB within 4 s of joining. The first keyframe always overflows their link, and the slow one that follows takes 1.6 s. So that one must not fail.
These are the lectures in which someone waited longer, of 300 to 600 seeds.

| Change, each on top of the last | Missed |
| --- | --- |
| None; the median wait was 3.85 s | 11% |
| The limit goes by the last whole page, and the room by the viewer's other streams | 9% |
| The stand-in answers a request in 250 ms, as the SDK does, and not at its next second; 2.9 s | **25%** |
| The keyframe waits for the link's queue, and for a lost page, which is let through at full speed | 9% |
| A link of unknown loss counts as lossy | 5% |
| Loss in the overflow does not count as the link's, so no insurance fills it | 3% |
| Any draining queue is waited for, and a page that falls behind lowers the limit at once; 3.1 s | 2% |

The truer stand-in made things worse, since its second of delay had let the queue drain by accident. The three parts of the fourth row work only together: without any one, 8 to 14% missed where all three left 4%.
On another link, 1.1 Mbit/s with 3% loss, the rules together moved the 99th percentile by no more than its noise. Most of what is left is a page that is turned while the slow keyframe leaves. The browser then speeds up to empty its queue in 2 s.

## What is left

- On 800 kbit/s up, a page needs 0.6 s on the link, which is 4% frozen behind a buffer of 400 ms. The encoder's drops add as much again. A limit that is low enough for the page's pace is too low for the encoder's buffer, and Chromium ties the two together.
- With loss on both legs, most breaks are packets that the uplink repaired after the age limit, and that were then lost once more.
- A room with a member who lacks AV1 still has VP8's figures.
- A screen has no cover. A small second encoding would hide a break, but could not be read.
