# Stale sound

A model made these measurements. Nobody has listened to any of it.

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
