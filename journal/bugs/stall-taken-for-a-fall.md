# A Wi-Fi stall was taken for a fall

**State:** fixed. A model tester found it in `sim`, on 5 Mbit/s with 6% loss and a stall every few seconds.

On a lossy link, reports also come in the middle of the burst that ends a stall. Such a report shows a long wait, and a few packets over the whole pause. That cut the estimate to a third, and again at each stall.
9cdb8be lost rate there too. The rules for a fall then added a stopped large encoding and a keyframe. Links with no loss were spared.

Now a wait that leaps by 60 ms from one packet to the next, with no queue before it, starts the measure of the rate afresh. TCP is left as it was. `scenarios/untuned/lossy-stalls.yaml` holds the rule.

Entries are kbit/s of video; % of the time on the small picture, over both views of ten lessons.

| Stall | 9cdb8be | With the rules for a fall | Now |
| --- | --- | --- | --- |
| 130 ms in 3 s | 1,057; 7.2 | 958; 3.6 | 1,397; 0.1 |
| 250 ms in 4 s | 1,160; 4.9 | 938; 7.4 | 1,394; 0.4 |

Nine kinds of real fall, and `swing-av1`, froze the same to 0.1 points. No browser played it, since the viewer's links do not stall.
