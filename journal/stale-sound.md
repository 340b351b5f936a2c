# Stale sound

A model made these measurements. Nobody has listened to any of it. Chromium now [catches up](#catching-up-again). The sections before that one tell how withholding came first, and other browsers still do that.

## The problem

After one dip of a link to 400 kbit/s for 3 s, Chromium showed half of the next minute's frames over 500 ms late. `sim` said 4%.

Chromium takes the longest wait of the sound in each half second, and buffers for the 95th percentile of those, with a half-life of 20 s. Three bad half seconds are enough. The picture then follows the sound, at about 80 ms a second.
No call clears that memory, short of a new SSRC.

## Two designs

- **Withhold.** The worker drops a frame that took 300 ms longer than the quickest of the last 2.2 s, and goes on dropping while that queue drains.
- **Catch up.** The worker gives late frames later timestamps, by up to 1.5 s, so that the browser takes them to be on time. It then leaves out pauses until it is level, and words too after 1.5 s. Commit 38fd2f66 has it, and the next takes it out.
  A standard transform drops a frame with a new timestamp: none of 147 reached the buffer. Only Chromium's `createEncodedStreams` takes one.

Chromium 156 in the viewer, with six lessons at once on 32 cores. One run of 60 s for each case, as the mean of both views. Entries are shown late %; concealed %; mouth to ear at p95, ms.
The traces are others' recordings of LTE, 3G and Wi-Fi. "Before" also lacks [the uplink's rules](full-uplinks.md).

| Case | Before | Withhold | Catch up |
| --- | --- | --- | --- |
| One dip | 51; 4.3; 1,220 | 1.7; 5.0; 140 | 1.8; 3.6; 173 |
| 3G, `deep` | 65; 4.7; 2,028 | 12.5; 13.1; 433 | 9.1; 9.5; 315 |
| LTE, `deep` | 33; 5.0; 1,865 | 10.0; 15.3; 443 | 14.9; 16.4; 515 |
| Wi-Fi, `deep` | 74; 3.3; 1,493 | 4.1; 9.2; 388 | 4.3; 6.4; 210 |
| Another, `shallow` | 44; 2.5; 915 | 2.6; 5.1; 540 | 2.3; 17.2; 480 |
| LTE, `shallow` | 18; 2.8; 900 | 2.6; 7.9; 555 | 3.1; 6.8; 468 |
| Mean of the five traces | 47; 3.7; 1,440 | **6.4; 10.1; 472** | 6.7; 11.3; 398 |

Withholding was chosen. It is no worse on the mean, is a third of the logic, and works with a standard transform.
But catching up won on concealment in four cases of six, and lost the mean through one, whose cause was not traced. Its mouth to ear is flattered: a second that is stretched or cut does not match its source, and only 51% did, against 79%.
In an outline of the buffer that times every frame, it had 700 ms at p95 against 435, and lost 4.4% of the words against 5.8. It deserves another try.

On all twelve traces, withholding had 3.4% shown late, 6.5% concealed and 402 ms. The targets were 5%, 6% and 500 ms, so **concealment misses**. These runs came before the uplink's last change.
Sound that a queue has delayed is either late or lost. Only a shorter queue helps both.

After the dip, the picture was back at its earlier delay within 2 s. The sound took about 5 s, against a target of 3: it was 295 ms after 3 s, and 155 after 5, where it had been 115.

## What each part gains

In that outline, on the audio's arrivals from `sim` behind the deep buffer. Late %; concealed %; p95, ms.

| | Twelve traces | One dip |
| --- | --- | --- |
| Nothing withheld | 44; 2.7; 1,210 | 39; 4.0; 2,410 |
| Only what is stale | 10.4; 7.2; 703 | 9.9; 5.0; 810 |
| **And a draining queue** | 4.6; 7.7; 416 | 0; 5.0; 410 |
| That, until it is within 100 ms | 0.3; 9.2; 365 | 0; 5.3; 380 |
| That, until within 60 ms after a gap of a second | 3.7; 8.1; 406 | 0; 5.3; 380 |
| A limit of 270 ms | 1.4; 8.3; 386 | |
| A limit of 340 ms | 13.3; 7.1; 447 | |

I expected the two rows that resume nearer to fresh to bring the sound back sooner after the dip. They hardly did, nor did the second in one noisy run of Chromium.
In Chromium a limit of 350 ms, on the six hardest traces and another seed, had 6.9; 8.7; 515 against 6.1; 9.6; 466. Late frames come first, so it stays at 300.

A leap in delay that then stays level is let through after 200 ms. Without that, a speaker whose clock paused would lose 2.2 s. A queue that fills quickly and stays full still costs those 2.2 s, once.

A rig that replayed arrivals to dozens of receivers in one Chromium failed: on a shared machine its own clock lost 2 s in a minute.

## Ordinary links

Cells `a`, `b`, `c`, `e`, `f`, `g`, `h` and `swing15` were within the noise of single runs, before and after. `b` had 40.4 dB for 40.5 over three seeds, and concealed 0.4% in both. `d` was not run.
Firefox on `afirefox` concealed 0.2%, and was not tried on a trace. A recorder does not use the worker, so it keeps all the sound.

It lost a fifth of the words on lossy TURN, which nobody had run, and is now [left out there](links-tested.md#finds).

## In `sim`

The stand-in now has an outline of that buffer and of the worker, for `shown_late` and `withheld_audio`. No other figure goes by it. Shown late %, as `sim`; Chromium:

| | Nothing withheld | Withheld |
| --- | --- | --- |
| One dip | 43; 51 | 4.0; 1.7 |
| 3G, `deep` | 75; 65 | 11.5; 12.5 |
| LTE, `deep` | 60; 33 | 33; 10.0 |
| Wi-Fi, `deep` | 83; 74 | 6.5; 4.1 |
| Another, `shallow` | 90; 44 | 6.9; 2.6 |
| LTE, `shallow` | 37; 18 | 8.1; 2.6 |

It sees the fault, and is up to three times too gloomy. Its pace of lip sync was read from the dip's run, and nothing else was fitted.
Counting the outline of the video's buffer too gave 61% for the dip, withheld or not, which Chromium does not bear out. So `shown_late` leaves that out.

## Catching up, again

Withholding concealed 9 to 13% on the hardest LTE trace, where release 0.6 had 4.6, and did nothing on TURN. The first try at catching up had lost by one case. `web/sdk/worker/catch-up.js` is the second, and differs in four ways.

- **The shift never has to come back to zero.** I first took it that Chromium's lip sync would see the new timestamps, and planned rules to hand a lasting delay back, and to tell a paused clock from a queue. But a shift of over a second moved the sound's target by nothing: lip sync reads packets before the transform. So a longer route or a paused clock is one slip and no loss, and those rules were never needed.
- **Words are thinned, and not cut.** With 80 ms held, one frame of 20 ms in three is left out, beside all pauses. That is 1.5 times the speed or more, and leaves every syllable in. The first try cut whole stretches after 1.5 s. Only what is over 1.5 s behind the newest frame is skipped now.
- **Copies are kept** unless the shift changed between them and their packet. The first try stripped them all for 180 ms after each change, which may be why it concealed 17% on one lossy trace.
- **The worker keeps its own measure of the browser's buffer,** the third worst half second of the last 30 s, and within a spell lets nothing look later than that.

About as much is left out as is concealed, since all delay that is gained must be given back. So a listener is disturbed twice, but misses that share [only once](#a-second-models-test). A quarter of the test's unbroken speech counts as pauses, so they are about half of what is left out.
Mouth to ear is flattered too: a second that is stretched or thinned does not match its source, and on the hardest traces only 50 to 67% did, against 77 to 83%.

Single runs on four cores of a busy machine. Shown late %; concealed %; mouth to ear at p95, ms:

| Case | View | Withheld | Caught up |
| --- | --- | --- | --- |
| The hardest LTE trace, `deep` | The student's | 7.5; 8.6; 545 | 2.2; 6.9; 540 |
| | The tutor's | 4.6; 13.0; 465 | 4.0; 7.4; 455 |
| `school15`, on TURN, where nothing was withheld | The student's | 76; 4.5; 1,065 | 4.1; 3.7; 600 |
| | The tutor's | 47; 6.6; 1,390 | 21; 10.4; 495 |
| One dip, over 25 s | The student's | 3.8; 9.0; 435 | 1.8; 2.1; 180 |
| | The tutor's | 7.4; 11.1; 400 | 7.5; 4.5; 125 |

The first four rows are of the first build below.

### All twelve traces

With [thin sound](moving-links.md#thin-sound-and-more-margin-under-loss), behind `deep`, once each with seed 31. Tests shared the four cores, and the encoders made 23 to 30 frames a second.
`wifi-1a`, `3g-2a`, `lte-5a` and `gym-2a` ran just before the uplink's threshold went from 330 to 200 kbit/s. The old build was not run beside them, nor was `shallow`, or any lossy cell but `school15`.
Shown late %; frozen %; concealed %; mouth to ear at p95, ms; dB. The targets for the mean are 5; 5; 6; 500; 35.5, and it was **2.8; 3.5; 3.3; 336; 38.6**.

| Trace | The student's view | The tutor's |
| --- | --- | --- |
| `3g-1a` | 2.4; 13.8; 5.7; 425; 33.3 | 5.9; 4.3; 4.9; 250; 39.9 |
| `3g-2a` | 0.0; 0.0; 0.5; 325; 40.4 | 0.0; 0.0; 0.7; 310; 35.6 |
| `gym-1a` | 2.3; 10.1; 7.4; 575; 34.8 | 3.0; 8.0; 7.3; 565; 40.9 |
| `gym-2a` | 2.1; 0.4; 0.9; 385; 33.0 | 2.6; 0.7; 1.2; 275; 33.5 |
| `lte-1a` | 7.5; 9.8; 6.5; 575; 34.5 | 5.0; 6.7; 6.7; 495; 40.4 |
| `lte-2a` | 0.0; 1.9; 0.9; 280; 40.4 | 14.6; 5.1; 6.3; 375; 40.4 |
| `lte-3a` | 1.7; 0.8; 0.9; 445; 37.3 | 4.8; 2.5; 5.9; 420; 37.6 |
| `lte-4a` | 2.3; 6.6; 5.3; 395; 38.9 | 0.0; 1.2; 0.5; 175; 41.0 |
| `lte-5a` | 0.5; 3.9; 3.6; 310; 38.6 | 5.9; 0.0; 0.2; 245; 41.0 |
| `wifi-1a` | 0.1; 0.9; 0.5; 230; 40.3 | 0.7; 0.0; 1.4; 215; 41.5 |
| `wifi-2a` | 1.4; 1.7; 2.7; 265; 39.9 | 1.2; 0.4; 3.0; 195; 40.2 |
| `wifi-3a` | 1.5; 3.2; 3.0; 185; 41.0 | 2.2; 1.7; 3.5; 140; 41.5 |

### After one dip

The dip ends at 8 s. Mouth to ear in ms, where a dash did not match:

| | Before | 8 to 9 s | 9 to 10 | 10 to 11 | 11 to 12 | 13 to 14 | 20 to 21 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Withheld, the student hears | 115 | 445 | 435 | – | 305 | 155 | 120 |
| Withheld, the tutor hears | 120 | 410 | 400 | – | – | 140 | 130 |
| Caught up, the student hears | 110 | 210 | 200 | 180 | 170 | 160 | 150 |
| Caught up, the tutor hears | 110 | – | 140 | 125 | 115 | 115 | 120 |

A run of the last build had 150 and 130 ms at 11 s, for 110 and 115 before. The picture is back within 3 s both ways, and mostly within one. The student's sound stays 40 to 60 ms above its earlier delay for 15 s or more. The browser's own target does not move from 40 ms: its lip sync adds that while the picture waits in the relay, and does not correct an error of under 30 ms afterwards.
On hard traces it adds up to 220 ms in the same way, which is most of what lifts their p95 over 500. Only taking the sound out of the browser's lip sync would cure that, and it was not tried.

### What failed

- **A room that grew by a step after each spell.** One hiccup at the join raised it, the browser then saw 110 ms for the whole of a later dip, and the sound stayed 90 ms late.
- **Measuring the room by what the browser was shown.** A stall slipped at once to the least room, so a link that stalled every 1.6 s never got a buffer. A unit test found it. The measure now takes what would have been tolerated.
- **Handing the browser 60 ms and 5% to play faster** left it 120 ms to work off after the rush. It is 40 ms and 2% now.
- Playing the sound in an `AudioWorklet` would allow real time-stretching, in every browser. It would also replace the browser's concealment, lip sync and statistics, and was not built.

A standard transform still drops a frame with a new timestamp, so this rests on `createEncodedStreams`. Without that call the SDK withholds. A test in Chromium guards against a release that has the call and drops such frames.

## A second model's test

A model that had not written this played 25 lessons in Chromium 156 and Firefox, of 30 or 60 s, against f56a07b1, which withholds. Most had voices only, on four cores of a busy machine.
[`sound-by-frame`](variants/sound-by-frame.patch) has the rig: the page notes each frame that enters and leaves the SDK's worker.

### How much speech arrives, and when

`concealed%` is the share of the speech that is missing, to within about two points in every run with unbroken speech. A listener plays as long as the speaker spoke, so what is left out equals what was made up, and is not added to it.
The gain is in where it is missing. **Mouth to ear at p95 is not what it says,** since the viewer can match no second that is hurried, and those are the late ones.
"By frame" is the wait up to the worker's output, plus the browser's mean buffer in that half second, plus 60 ms for the quickest way. Where sound is withheld, it is within 25 ms of the viewer's figure in three views of four.

| Case | Build | Concealed % | Loud frames passed on, % | In holes of 200 ms or more, % | p95 by the viewer, ms | By frame |
| --- | --- | --- | --- | --- | --- | --- |
| Stalls of 0.4, 0.6, 1.2 and 2.5 s in 30 s | Withheld | 14 | 89 | 11.5 | 390, 400 | 410, 410 |
| | Caught up | 15 | 90 | 3.3 | 150, 150 | 880, 940 |
| `lte-1a` | Caught up | 6.6, 5.3 | 96 | 0.2 | 545, 430 | 980, 950 |
| `gym-1a` | | 8.4, 6.2 | 96 | 0 | 485, 440 | 760, 610 |
| `lte-3a` | | 0.9, 2.9 | 99 | 0 | 305, 350 | 410, 430 |
| `wifi-2a` | | 1.6, 0.3 | 100 | 0 | 280, 105 | 300, 120 |

Pairs are the student's view and the tutor's. On the traces only the tutor had a camera. Their mean is 570 ms by frame and 370 by the viewer, so the twelve traces may well miss their target of 500.
A relay's death amid the stalls cost 16 to 17% in both builds. Firefox lost 13%, as withholding does.

### Lossy TURN trades words for time

With voices only on the link of `school15`, over three seeds, the tutor missed 8.1 to 10.5% of the student's speech, where f56a07b1 had 0.3 to 3.0. The median delay was 375 to 455 ms, for 660 to 1,000. The student missed 2.1 to 4.1%, for 0.9 to 2.4.
Hardly any of that is catching up. On a bond, one connection stalls while the others go on, so late frames come out of order. The worker drops those from 300 ms, which is the withholding that [once cost a fifth of the words](links-tested.md#finds). [A longer buffer](#a-buffer-for-overtaken-frames) has since won part of it back.

### Finds

1. **A join thinned the others' sound to 20 kbit/s for 22 s,** on a clean link with cameras off, in every such run that was looked at. A new link is short for a moment, and its estimate went to the others as a limit, though it had met none. They now get what its owner gets.
2. **Every packet was taken for 20 ms.** From ffmpeg by WHIP with 10 and 60 ms, four stalls gave 2.2 and 3.2 s of overlapping timestamps, and Chromium discarded 219 and 56 packets. It now discards none.
3. **The sound with one copy repeated the start of a pause once,** not twice, and `adapt.test.js` failed.
4. **`delay.test.js` failed,** as it needs a buffer that grows. Its Chromium now lacks `createEncodedStreams`, so it tests what it did before.
5. **`TestALinkThatFallsBelowTheCoverKeepsItsSound` passed without its rule,** `window-ends`. Its bound is now 6% for 25. Four other mutations of moving links failed their tests.

### Leads

- No test in `moving_test.go` fails without the window's end at a queue that is stuck.
- One thin link lowers a speaker to one copy for the whole class, however lossy the others are. No class was played, nor any lossy cell with video.
- The stand-in leaves a rush out at once, so `sim` does not see the delay of hurried sound.
- A gap in the browser's buffer is not filled once a later frame has been left out, by a resend or a copy.
- Under load, `report.test.js` once cut a link before its first picture, and then waited in vain for a freeze. A tab's sound once took 3.3 s to resume, with other tests on four cores.

## A buffer for overtaken frames

The viewer now times each frame of sound, and its cell `school15voices` has the voices alone on lossy TURN. The frames' record showed two causes of the missing speech.

- **Overtaken frames.** A third of the student's frames are overtaken on the bond, and 12 to 16% come over 300 ms late. Catching up cannot save a frame whose place has been played.
  The worker now measures the buffer that all but 4% of the last 20 s needed, up to 600 ms, and the page sets it. It does so only on TURN, so a dip's resends on UDP leave no delay.
- **A bond that had worn out.** In three runs of eight, the student's browser used one connection for up to 25 s, with stalls of 1 to 4 s. A bond loses a connection about every 2 s there, and one that had grown to six or fewer waited 15 or 45 s for more.
  It is now refilled as soon as it wears. That cause was reasoned, and the rule acted once in four traced runs, which had no such stretch.

The tutor's view, in runs of 60 or 90 s with one or two cores each. Seeds differ by more than the builds do.

| Build | Concealed, % | Mouth to ear by frame: median; p95, ms |
| --- | --- | --- |
| Before | 5.3, 6.4, 7.2, 16.0 | 414 to 504; 597 to 2,197 |
| The buffer alone | 2.8, 7.4, 9.1, 14.2 | 591 to 815; 874 to 2,987 |
| **And the refill** | 2.5, 5.3, 6.0, 6.3 | 506 to 669; 892 to 1,121 |

Two runs of the last row had a reconnect. The student missed 2.2 to 4.0%, for 2.5 to 5.0. **So the 3% of f56a07b1 is not reached.** What is left are stalls of over a second, when most of a bond is cut at once. Only a second of standing delay hides those.
Replaying the arrivals of ten runs through the worker takes the seeds' noise out. It left out 15.5% of the student's frames before, and 8.8% now. Copies fill about half of those.

Bearing 2%, with up to 800 ms, left out 6.6% for 90 ms more. Its runs in Chromium had no verdict, as the host took half of the processors' time, so it was not kept.
In those runs the build before missed 24 and 37%, and 0.6 missed 3 and 8%. On a machine that keeps stalling, catching up may cost far more words than a long buffer.
[A tester has since played it with video](testers-of-links.md#in-chromium-on-turn-at-15-loss).
