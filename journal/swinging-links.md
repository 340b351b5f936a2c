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

## Still missed

The aims were 3% frozen and 36 dB. Most of what is frozen lies in the first two seconds of a fall. In the slow time the large encoding gets only 170 to 200 kbit/s, beside a cover of 100, and takes 4 s to recover from its keyframe.
A thinner cover on a short link should give 0.4 dB, and a share above 0.84 of a link that is one's own a little more. Neither was tried.
A fall within 2 s of other trouble counts as none, and can still start a trial.
