# A model tested the cap on trial, and sound on TURN

The tester was a model that wrote none of [the trial](overload.md#a-cap-on-trial), [the buffer for overtaken frames](stale-sound.md#a-buffer-for-overtaken-frames) or the viewer's timing of frames. "Before" is 518e45d0.

## In sim

It played 67 scenarios on three or four new seeds each. Entries are frozen %; frames that are small, %.

| An uplink that loses 28% one by one | 0.6 | Before | Now |
| --- | --- | --- | --- |
| At a round trip of 200 ms | | 47.3; 99 | 5.9; 27 |
| The loss ends | 0.1; 0 | 0.0; 56 | 0.0; 2 |
| Eight share 5 Mbit/s behind 10 ms | 63.4; 83 | 0.3; 99 | 0.3; 98 |
| It falls to 500 kbit/s behind 500 ms | 16.3; 11 | 2.1; 91 | 12.8; 11 |
| It falls to 600 kbit/s behind 10 ms | 52.2; 46 | 1.0; 97 | 6.8; 74 |
| It has an outage of 2 s | 8.1; 2 | 7.5; 85 | 7.7; 71 |

The trial does more good than harm. A large picture freezes when its link falls, though less than in 0.6. After an outage the picture stays small for long, which was not traced.
Three crowds of twelve had the same late frames as before. One kind of link got worse: [a voice behind a thin policer](bugs/voice-behind-a-policer.md).

## The viewer

On a machine that stalls, a speaker's timestamps fall behind the wall's clock, by up to 4 s in a run. One offset for the whole run then gave medians of -35 and -580 ms from mouth to ear.
Each frame is now dated by the three nearest matched seconds, which makes those 491 and 579 ms. Four quiet runs moved by 11 ms at most. With few matched seconds, the figure can still be absurd.

## The test of a move and a return

`web/test/delay.test.js` once gave up waiting for its buffers to grow. The worker withholds late sound unless 200 ms of it arrive evenly, which a stalling machine prevents.
With the relay paused for 70 ms in every 160, the first three tries failed. The test now has the worker pass that sound on, and the first try succeeded. Its bounds are the same, and it fails with 1,700 and 1,420 ms if the receivers are not renewed.

## In Chromium, on TURN at 15% loss

Four runs of 240 s had voices alone, on a host that was quiet by their end. The tutor missed 2.4 to 5.3% of the speech, which came after 644 to 681 ms. The student missed 1.0 to 2.6%. That agrees with the buffer's own figures. [Two runs reconnected](bugs/lossy-bond-ends-the-session.md).

Three lessons with video had no verdict: the host took over half of the processors' time, and both builds froze 37 to 56%.
Four more were played on a quiet host, in VP8 on four cores, for 45 s on two seeds.

| Stream and build | Frozen, % | Concealed, % | Picture's delay, ms | Mouth to ear, ms |
| --- | --- | --- | --- | --- |
| To the student, before | 25.9, 20.9 | 5.6, 4.4 | 471, 427 | 462, 443 |
| Now | 19.4, 13.2 | 3.6, 3.5 | 630, 580 | 534, 490 |
| To the tutor, before | 22.2, 28.6 | 12.9, 14.9 | 401, 920 | 477, 432 |
| Now | 15.2, 12.3 | 6.6, 3.5 | 631, 775 | 731, 672 |

So the buffer helps with video too, and the lips stay within about 100 ms. The price is delay: 69 and 85% of the student's frames are shown after over 500 ms, for 11 and 9%.
