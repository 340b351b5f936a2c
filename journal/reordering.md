# Reordering is not loss

**Problem.** On a link that lost nothing but reordered heavily, video fell to 150 kbit/s with 35 keyframes a minute. Our own emulator had never shown it,
because it held a reordered packet for only 10 ms. With 60 ms it did at once. A transport-wide report gives an overtaken packet as lost, and the next one gives its arrival.
The core believed the first word. Scattered loss far above 15% is its sign of overload, so it cut the estimate again and again.

**Options.**

- Put off every verdict of loss by a learnt window, as TCP's RACK does. That needs a second cursor through the sends, and delays the repair of real losses on the same link. It was not built.
- Take the loss back when the packet is confirmed, and stop taking misses for evidence of overload while most of them are later confirmed. This is what was built, in 30 lines.

An audio repeat has its first copy's number, so its arrival looks like an overtaken packet's. It must not count toward the switch, or a lossy link that carries only audio would seem to lose nothing.

**Result,** in `sim` with the SDK's stand-in, eight pairs for 30 s:

| Held back | Before: kbit/s; keyframes a minute; late frames | After | Resent after |
| --- | --- | --- | --- |
| 50% by 10 ms | 1,492; 0; 0 | 1,492; 0; 0 | 17% |
| 50% by 25 ms | 1,498; 4.3; 0 | 1,498; 0; 0 | 13% |
| 20% by 60 ms | 1,500; 5.3; 0.2% | 1,507; 0; 0 | 15% |
| 50% by 60 ms | **153**; 34; 9.2% | 1,500; 0; 0 | 32% |
| 30% by 100 ms | **347**; 22; 3.3% | 1,510; 0; 0 | 30% |

**What is left.** The needless resends stay, since the browser NACKs an overtaken packet at once and the relay cannot yet tell. They are within the budget.
On an uplink, reordering never lowered the rate on an ample link, but it still counts as loss and brings 20 to 55% of needless resends. A publisher
that repeats a packet without RTX looks exactly like one whose packet was overtaken, so I left that side alone. None of this was run in a browser.
