# An uplink that answers loss, and its ladder

A model made these measurements, in `sim` unless Chromium is named.

## The problem

Thirty students shared an uplink of 10 Mbit/s, of which their sound and small pictures need about 7. It dropped 68% of what was offered, and 43% of all frames were late.
The uplink's estimate answered only a growing delay, or a policer. A queue that others keep full does not grow, and a newcomer takes it for the link's own delay. So the estimate rose, each drop brought resends, and those brought more drops.

Before any rule changed, every write of an estimate was sent through one function that records its reason. The hash of all sends stayed the same on thirteen scenarios. Its counts are what showed the two false alarms below.

## The rules

- **Repair fails.** Four half seconds in a row lose over 30%, and over 1% never comes. This needs no sight of the queue.
- **A buffer overflows.** In three of four, the packets behind a queue lose 8 points more than those with none. A run of losses counts as two at most, since a radio loses in runs.
- Either caps the estimate at 0.7 of what arrived. While the cap holds, less proof is enough. The large camera is not asked for resends during an overload.
- **The ladder.** Under a cap of 500 kbit/s, or a queue of 250 ms, viewers take the small encoding and the large one rests. [A margin](moving-links.md) has since replaced the second sign.

## What each gains

Ten or twelve students behind each link, who join in the measured 50 s. Late frames; late audio, in %, on seed 1. One run each, and a point or two is noise. The constants moved between rows.

| Rules | 4 Mbit/s, 100 ms | 3.3, 30 ms | 3.3, 300 ms | 6.5, 15 ms |
| --- | --- | --- | --- | --- |
| None | 79; 16 | 80; 12 | 8.4; 11 | 38; 5.7 |
| Repair fails, and the ladder | 7.6; 2.8 | 4.6; 1.7 | 5.9; 7.2 | 3.4; 1.4 |
| Both signs, no ladder | 7.7; 3.0 | 7.8; 1.6 | 8.2; 7.7 | 2.4; 0.7 |
| Both signs, and the ladder | 7.2; 3.0 | 4.4; 1.3 | 5.8; 6.8 | 2.1; 0.5 |
| As landed | 6.8; 2.9 | 6.4; 1.9 | 5.9; 7.2 | 2.2; 0.7 |
| As landed, on fresh seed 11 | 7.4; 3.1 | 3.0; 1.4 | 7.9; 7.5 | 1.9; 0.8 |
| None, on seed 11 | 85; 15 | 77; 10 | 9.0; 7.0 | 40; 6.4 |

The first sign does nearly all. The second matters for the link's other users: without it the short buffer still dropped 45% of packets, and with it 12%.
Asking for the large camera's resends through an overload left 9.0% late for 7.8 in the first column, and was no worse elsewhere. Not asking for its tail gained nothing.

The thirty students now have 3.3% of frames late, and their link drops 10%.

On twelve recorded minutes of LTE, 3G and Wi-Fi, with one student on each, as late frames %; late audio %; kbit/s:

| Rules | A buffer of 300 kB | 60 kB, and 8% loss |
| --- | --- | --- |
| None, seed 1 | 6.9; 9.1; 995 | 8.2; 9.0; 760 |
| An early, eager form of the cap alone | 6.9; 9.1; 995 | 7.2; 7.7; 715 |
| That and the ladder | 6.4; 8.7; 951 | 6.7; 7.1; 702 |
| That, with the ladder at a queue of 150 ms | 6.0; 7.9; 905 | 6.4; 6.7; 701 |
| None, seed 11 | 7.2; 9.3; 1,006 | 8.4; 9.1; 760 |
| As landed, seed 11 | 6.5; 8.7; 957 | 7.2; 8.0; 737 |

So the ladder buys about half a point of late frames for 5% of the rate. In Chromium, on five of the hardest, the student's own picture lost 1.3 to 5.4 dB with the cap and the ladder.

## What failed

- **Two half seconds as first proof,** with whole runs counted, cost 15% loss on both legs 9% of its rate. With the proof above, that link's rate is the same to the kbit/s.
- **A fall passed for an overload.** `swing-av1` fell from 657 to 543 kbit/s, since the cap outlasted the slow spell. Drops in the 2 s after a fall no longer count.
- **So did a keyframe on a thin link.** `sim` showed a cost of 5%, and I let it pass. In Chromium, one run of `swing8` kept the camera small for 53% of the time, at 32.1 dB for 36.8.
  Now a long wait on a link that the publisher fills alone starts the proof afresh. Three runs then had 37.0, 36.4 and 36.8 dB.
- **Leaving out every link that a publisher seems to fill alone** cured that too, but a full shared link looks the same to trains of packets: 15% were late in the second column.

## What is left

Each publisher still finds the limit alone, and each newcomer starts at the full rate. With 25 students behind a link that is tight both ways, late frames fell from 84, 79 and 47% to 16, 21 and 16% (8 Mbit/s with 300 and 30 ms, and 16 with 15 ms; seed 11).
The second was 9% before the last of the changes above, in one run. Under 1% needs one share for all who are behind the link.
