# A link that swings

**Problem.** In the viewer's `swing8` a student's link loses 8%, and has 3 Mbit/s and 600 kbit/s in turn, for 10 s each and both ways. Both pictures were frozen 7 to 10% of the time at 30 dB.
In some runs the student's stopped for 2 to 8 s, with an estimate of about 150 kbit/s. Nobody knew why.

Entries are frozen %; PSNR in dB, in Chromium, with six or seven lessons at once on 32 cores.

## Why the picture stopped

It was [the crowd's trial](bugs/crowd-keeps-queue-full.md), on a link with no crowd. A trace of `sim`, every 100 ms, showed these steps:

1. The link falls, and its 100 ms buffer is full within 50 ms. From then on the queue does not grow, and four packets in five are dropped.
2. The estimator needs a growing queue, or 40 ms of packets that follow each other with no loss. It gets neither, and the jump to a level delay even passes for a longer route. It stays at 1 to 3 Mbit/s for 0.6 to 0.9 s.
3. That loss counts as a crowd's, and its mean outlasts it, since thin media brings few packets. The student's own uplink is full too, so the round trip is up as a crowd's would be.
4. After 1.5 s the trial begins, and halves the lower of the estimate and the demand. By then the ladder is on the small encoding, so the demand is 240 kbit/s. Half of that is less than the sound.
5. Video pauses, and a trial allows no growth and no probe for 3 s. The queue has drained, which "proves" a crowd, so probes are slow for ten minutes.

If the trial came before the ladder had stepped down, it did no harm. That is why only some runs showed it.
Chromium with the same trace confirmed it: of 20 runs of the old code on swinging links, two had a trial, 2 s after a fall, with estimates of 134 and 108 kbit/s. They had the two longest stops, of 6.4 and 4.9 s.
None of the 60 and more runs with the new rules had one.

## Why `sim` was too kind

Mostly it was the scenario, in which only one end had a camera. With the student's on, `sim` went from 1.7% frozen on the way down to 4.6%, and had the stop in 5 views of 80.
The model's own fault was the keyframe. It shrank with the rate, to 3 kB, while Chromium's AV1 at 720 lines makes 13 to 20 kB however little it may send. `least_keyframe` says that, and `longest_freeze_ms` shows a stop.

| Frozen % | Student, before | Tutor, before | Student, after | Tutor, after |
| --- | --- | --- | --- | --- |
| Chromium | 7.5 | 9.5 | 3.8 | 3.1 |
| `sim` | 4.8 | 11.7 | 2.1 | 2.6 |

It is still 1.6 to 1.8 times too kind on the way down. The real encoder pays for a keyframe with whole frames, for a second or two, where the stand-in's only shrink.

## What an oracle would show

libaom in real-time mode gives this on the viewer's clip, in one run each. Chromium reads 1.6 dB more at the full rate, so the others may be low.

| | 180 lines | 360 lines | 720 lines | | | |
| --- | --- | --- | --- | --- | --- | --- |
| kbit/s | 104 | 255 | 192 | 256 | 407 | 1,400 |
| dB | 28.2 | 31.4 | 30.6 | 33.1 | 35.8 | 41.3 |

So 720 lines are the best at any rate that the relay asks for. Of 600 kbit/s, repair takes 48 and lean sound 100, which leaves about 425 of payload: 36.0 dB. The fast 40% of the time has 42.8.
An oracle that changed the rate at the right moment needs no keyframe, and freezes as on a steady link, which is not at all. It would show **38.7 dB**, or 37.8 with a cover.
Without foresight, each fall loses about 200 ms of packets before any report can tell of it, and costs a keyframe. With the small picture for one second of each fall, the roof is about 37.4.

## Each rule by itself

`sim`, 60 lessons with three falls each, and one rule taken out. Entries are frozen %; a PSNR reckoned from the rate; the longest stop in s. Differences under 0.2 points are noise.

| Without | Student | Tutor |
| --- | --- | --- |
| Nothing | 2.1; 35.0; 1.0 | 2.6; 35.3; 0.9 |
| Everything | 4.8; 31.3; 4.9 | 11.7; 33.7; 3.9 |
| An overflowing link's rate is read from its arrivals, and its loss is no crowd's | 2.6; 35.0; **6.9** | 2.6; 35.2; 1.9 |
| Only the second half of that | The same as with it: once the fall is seen in time, it is a guard | |
| Probes for the way back | 2.2; **33.7**; 0.8 | 2.6; 35.3; 1.4 |
| Weak viewers slow the large encoding below 350 kbit/s if nobody is strong | **3.0; 34.1**; 1.1 | 2.5; 35.2; 1.0 |
| The small encoding is insured through a fall | **3.0**; 35.0; 1.5 | 2.6; 35.3; 1.4 |
| An uplink's backlog is given up | 3.4; 34.6; 1.2 | **12.4**; 34.8; 3.0 |
| Only that its broken chain is not asked for | 2.3; 34.9; 1.0 | **3.9**; 35.2; 3.7 |
| The limit is 0.4 of the uplink while its queue drains | 2.2; 34.9; 1.0 | **3.1**; 35.3; 1.9 |
| The uplink's rate is forgotten sooner after a fall | 2.4; 34.9; 0.9 | 2.9; **34.6**; 1.6 |
| Feedback counts in that rate | 2.3; 35.0; 2.1 | 2.6; 35.2; 3.4 |
| Lean sound lasts until there is 225 kbit/s more | 2.5; 34.7; 1.5 | 2.5; 35.1; 1.3 |
| A resting large encoding's limit leaves room for the small one | 2.1; 35.0; 1.0 | 2.7; 35.3; 0.9 |

`sim` cannot show that AV1 now keeps its lines on any uplink. Alone, that gave the tutor's view 3.2 dB in two earlier runs, and it is most of the gap between Chromium's 30.3 and the 33.7 above.

## In Chromium

| Build | Runs | Student | Tutor | Longest stop, s |
| --- | --- | --- | --- | --- |
| Before | 18 | 7.5; 30.5 | 9.5; 30.2 | 6.4 |
| First: sound still flapped, and feedback was not counted | 12 | 4.3; 33.7 | 3.1; 34.9 | 1.4 |
| With lean sound that lasts | 18 | 4.8; 34.9 | 3.0; 35.0 | 1.6 |
| That, feedback, and the first three of the failures below | 18 | 4.6; 34.6 | 3.3; 35.3 | 1.3 |
| **Chosen**, on new seeds | 6 | 3.8; 34.9 | 3.1; 35.3 | 0.8 |

The third row's 4.8 is as good a figure for the student as the last row's 3.8: the two builds differ little on the way down, and single runs range from 2.5 to 7.5.
Mouth to ear was 303 ms down and 276 up in the last row, from 288 and 289. The student's picture stepped back once in 4 of those 54 runs, and in 1 of the 18 before. The tutor's did in none, and in 2 before.
After the last row, a fall was confined to rates that the link had carried, and to UDP uplinks, and three probes took the place of two. `sim` did not move.

One run each of `swing0` went from 14.8; 31.7 and 18.7; 34.8 to 4.5; 38.3 and 8.3; 38.3. `swing15` went from 21.2; 29.7 and 11.7; 29.9 to 11.3; 31.4 and 12.8; 33.0.
One to three runs each of `a`, `b`, `c`, `e`, `f`, `g` and five cells of slides were within the noise. `vslide` and `eslide` froze about one point more, twice each.
I guessed that an estimate which had grown untested "fell" at a page, and made the first of those last changes. It did not help: on one seed `vslide` still froze 4.3% for 2.9, and `eslide` 9.9% for 9.1.
On that seed `vslide` had 3.2% with the relay's new rules off, and 3.3% with only feedback left out of the uplink's rate, in one run each. A point is two freezes, so this may be noise, or the student's camera filling its thin uplink further. It is open.

In `school8` the tutor's view went from 30.4 dB to 39 or 40, probably since the camera keeps its lines. The student was heard after 690 ms in one run before, and after 750, 1,110 and 1,270 ms in three since. Earlier runs had 920 and 1,170.

## What failed

| Attempt | Result |
| --- | --- |
| Stop the large encoding at a fall, and ask for its keyframe only when it fits | 0.2 dB in `sim`. In Chromium, with the next two, the student lost 0.3 dB. |
| Hold the estimate at the rate that failed probes measure | Nothing in `sim`. |
| Forget a claim's doubled wait when the link returns | Nothing in `sim`. |
| Go to the low rung at once at a fall | 1.9% frozen for 1.6. |
| Hold an uplink's keyframe request while it overflows | Nothing. |
| Leave an overflow out of the link's loss | 0.1 points, and late sound on a trickle missed its bound. |
| Restart the crowd's count at any deep cut | 28 views of 80 had the long stop, for 5. The losses still in flight were all that the new count saw. |
| Measure an overflow over all its arrivals | One burst of radio loss made 600 kbit/s read as 196, and paused the video. |
| The same rules on any link, steady before or not | A crowd's fairness fell from 0.92 to 0.62, and another lost all its sound. Joins on thin links paused for longer. |
| Give up an uplink's backlog whenever it is thin; always forget its rate sooner | `up-thin` had 2.3 keyframes a minute, and `capacity-storm` recovered too late. |

## The second pass: what separated that from the oracle

The aims were 3% frozen and 36 dB. Traces of `sim` and of Chromium, every 100 ms, showed five things.

1. **The fall was seen after 250 to 450 ms.** The uplink was judged only at an upkeep, and wanted a queue that had lasted. The downlink's reports were lost in the uplink's queue. The buffer of 190 ms hides a fall only if the cover is repaired by about 230 ms.
2. **The relay asked for the large encoding's packets meanwhile.** A browser sends resends first, so they pushed the cover out.
3. **Chromium's AV1 takes a second to slow down.** Told 250 kbit/s, it sent 1,070, 850 and 480 in the next three half seconds. A keyframe that was asked for at once aged in the relay and failed, so a fall cost about three.
   The stand-in obeyed at once, which is probably why holding a keyframe back had gained nothing in `sim` above. With `encoder_lags` it is the largest gain of all. That model is now too harsh on the way up: 5.6% where Chromium had 1.3.
4. **The large encoding had a third of the link.** Of 600 kbit/s, full copies of the sound took up to 149, since lean sound began only under 550. The cover took 105, and a sixth of the rest was left unused.
5. **The estimate wandered between 360 and 700.** At 600 kbit/s one full packet waits 16 ms, which counts as a busy link, so two or three packets made a rate. Once a queue of 28 ms cut it to 100, and the picture stopped for 2.3 s.

`sim` with `encoder_lags`, 120 lessons, and one rule taken out. Entries are frozen %; reckoned PSNR. Differences under 0.15 points are noise.

| Without | Student | Tutor |
| --- | --- | --- |
| Nothing | 1.0; 36.0 | 1.7; 36.1 |
| An uplink's fall is read from its arrivals at the first gap | 1.4; 36.0 | **2.7**; 36.1 |
| The same rule on a downlink | **1.4**; 35.9 | 1.9; 36.1 |
| An uplink's fall warns the downlink | **1.6**; 35.9 | 1.9; 36.1 |
| No NACK of the large encoding for 500 ms | 1.0; 36.0 | **2.2**; 36.1 |
| The cover's tail is asked for despite the queue | 1.0; 36.0 | 1.9; 36.2 |
| Each request repeats the limit | 1.1; 36.0 | 1.8; 36.1 |
| An uplink's keyframe waits for the queue | 1.4; 35.8 | **5.5**; 35.8 |
| A downlink's fall slows and stops the large encoding at once | 1.2; 35.9 | 1.7; 36.1 |
| Its keyframe waits for the publisher | 1.1; **35.8** | 1.8; 36.1 |
| A covered video keeps its rung meanwhile | 0.9; 35.9 | 1.8; 36.1 |
| A cover of 45 kbit/s | 1.4; **35.1** | 2.4; **35.2** |
| Lean sound under 675 kbit/s | 1.1; 35.9 | 1.8; 36.1 |

Three rules came later, and took the student to 1.0; 36.5. Holding the estimate to the measured rate gave 0.1 to 0.3 dB, and filling a link of one's own about 0.2. The least wait of 600 ms for a keyframe is from a trace of Chromium, and was not measured alone.
Where only the uplink falls, the warning costs the student 0.03 points.

| Chromium | Runs | Student | Tutor |
| --- | --- | --- | --- |
| Quick detection, thin cover and lean sound, on a machine that was short of CPU | 6 | 3.4; 35.0 | 1.0; 35.7 |
| And the rung is kept | 6 | 3.2; 35.7 | 1.3; 36.2 |
| And keyframes wait, with the longer lead below | 3 | 1.6; 35.1 | 1.4; 36.2 |
| And 0.92 of the link is filled | 3 | 1.2; 36.0 | 1.5; 36.1 |
| **Chosen**, on new seeds | 6 | 1.6; 36.1 | 1.6; 36.4 |

| What failed | Result in `sim` |
| --- | --- |
| Any wait of 60 ms on an uplink stops the large encoding's NACKs | 0.8 points gained at the fall, and 0.6 lost later, since a thin link often has such a wait. |
| The old rules, judged every 20 ms | Nothing. They want a queue that lasts. |
| A fall at a wait of 40 ms | 0.3 to 0.4 points worse. |
| A warned pace of 250 kbit/s | 0.35 points worse: it leaves no room to repair the cover. |
| The cover leads by 1 s in place of 300 ms on a short link | 2 points alone, but only 0.1 once keyframes wait, for 0.1 dB. |
| Probes for the return every 250 ms | Nothing. |
| No room for resends in an uplink's limit | 0.3 dB, with twice the freezes in the slow time. |

## Slides were no worse

Four seeds each, with both builds running at the same time, before the second pass. `eslide` froze 9.8% against 9.6 in 9cdb8be, and `vslide` 3.9% (one run did not finish) against 4.1. Single runs of one build differ by a point, so the point above was noise.

## Steady links, after the second pass

A model tester played 9cdb8be and the present build through one harness, with DTX and [the rule for stalls](bugs/stall-taken-for-a-fall.md). Eight lessons shared 32 cores, which were 80% busy. Every camera was encoded at full rate, and no picture stepped back.
Entries are frozen %; concealed %; PSNR; mouth to ear in ms, as means of three seeds and of both views where there are two.

| Cell | 9cdb8be | Now |
| --- | --- | --- |
| `a` | 0.5; 0.25; 41.5; 294 | 0.1; 0.20; 41.5; 303 |
| `b` | 1.1; 0.37; 39.9; 369 | 0.8; 0.34; 40.4; 381 |
| `c` | 0.2; 0.17; 42.2; 278 | 0; 0.12; 42.3; 271 |
| `e` | 0; 0; 40.7; 182 | 0; 0; 40.7; 185 |
| `f` | 0; 0; 42.8; 111 | 0; 0; 42.8; 106 |
| `g` | 0.8; 0.13; 40.6; 371 | 0.8; 0.15; 40.5; 378 |
| `bslide` | 2.2; 0.57; 44.8; 363 | 4.4; 0.46; 44.7; 362 |

`bslide` froze 1.5, 2.2 and 9.4%, against 2.7, 2.6 and 1.4. Played again, that last seed gave 3.2 against 8.2. Seven runs in all gave 3.2 against 2.8.
Two runs of `aslide` and one of `fslide` froze in neither build. One run each of `gslide`, `vslide` and `eslide` froze 5.0, 4.5 and 10.7%, against 9.4, 4.5 and 10.0.

The cover's insurance through a fall is not dead code. Without it `swing-av1` froze 1.6% for 1.4, and a fall to 300 kbit/s 5.0% for 4.2, but `swing` 1.0% for 1.1.

## Still missed

- The student hears the tutor after 280 ms in the last row, but after 310 in the one before. There the sound's target was 225 to 240 ms where the SDK asks for about 190, probably since Chromium keeps it in step with a picture that waits in the relay.
- The student still gets 11 large keyframes a minute, where the falls need 3.6.
- Cell `b` was not worked on. Six runs of an early build of this pass had 0.4; 40.6 and 0.6; 40.2, with 380 ms from mouth to ear.
- With no loss there is no cover, and each fall stops the picture for about a second, or two on the way up in `sim`.
- Behind a buffer of 400 ms, `sim` still freezes 6%.
- A fall within 2 s of other trouble counts as none, and can still start a trial.
- With `encoder_lags`, the worst of 480 falls stopped a picture for 1.2, 1.8 and 2.7 s on three seeds. `swing-av1` holds its own seed to 2.5 s.
- Three rules each move `swing-av1` by little more than its seeds do, so each has a test of its own and no scenario shows its gain: the downlink's quick detection, the pause in NACKs, and the cover's insurance through a fall.
