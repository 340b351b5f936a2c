# One rule for an overloaded link, in both directions

A model made these measurements, in `sim` unless it says otherwise.

## The problem

25 students who shared a tight link and no network had 27 to 69% of their frames late, since [groups](shared-links.md) cannot find them.
I expected their floors to be the cause. A trace of each student showed three larger ones.

- Whoever joins behind a full queue takes it for the link's own delay. They saw no congestion, called 20 to 45% of loss a radio's, and grew to 2 Mbit/s. The cut for heavy loss was undone within a second.
- Three late publishers lost 24%, under the uplink's threshold of 30%, and kept sending 1.5 Mbit/s. The other 22 were capped to sound alone.
- NACKs for that uplink took 75 kbit/s of each student's downlink.

## The rule

`bwe/overload.go` counts the gaps between arrivals. A queue drops packets one by one, and a radio in runs, so only scattered loss counts.
A sender may lose 18 kbit/s, or 4%, beyond what its link loses with no queue. More sets a cap, which takes about 20 s to lift.

- A sender who sees the queue is capped only if the loss lasts a second, since a download's start is shorter. One who sees none is capped at once, unless the link has just worked.
- A downlink keeps 300 kbit/s, on its small encodings, until it loses 35%. NACKs to it are repeated every 52 ms, and not every 10.

## The rule that it replaced

The uplink had 13 constants of its own: spans of loss, two proofs, a test of repair, and an exception for fades. It took a radio that lost 35% from the start for a full link, and showed its small camera for up to half of the time.
Telling a radio by its loss in both directions had failed, as a school collapses both ways at once. Runs tell it with no history.
The downlink's cut for heavy loss and the floor's own limit went too.
A radio that loses over a quarter of its packets independently of each other was [then capped on an uplink too](bugs/scattered-loss-taken-for-a-crowd.md). Nothing that one sender sees at one rate tells it from a hidden queue, so [the cap is on trial](#a-cap-on-trial).

## What each step gained

Late frames in %, for 25 students on 25 networks who join within 10 s, in a run of 40 s. The links are tight both ways. Rows have two to four seeds, and were used for choosing.

| Build | 10 Mbit/s, 50 ms | 8 Mbit/s, 30 ms | 8 Mbit/s, 300 ms |
| --- | --- | --- | --- |
| Version 0.6 | 70 | 80 | 88 |
| With the trials that groups replaced, by [a tester's runs](testers-of-shared-links.md) | 8 | 24 | 36 |
| With groups | 27 | 31 | 69 |
| A cap for scattered loss of over 15% | 6.6 | 9.5 | 35 |
| And fewer NACKs | 7.2 | 10.8 | 25 |
| And no insurance | 7.4 | 10.0 | 22 |
| **As landed, on eight new seeds: mean and worst** | 7.1, 8.3 | 9.4, 10.5 | 17, 20 |

Almost all of it is in the first 15 s, when each newcomer sends its full rate for 2 s. After that about 1% of frames are late on the first link.
A school among 160 troubled strangers went from 37 to 17% on one seed, in an earlier build. It is found no sooner than before.

## A cap on trial

The rule made two kinds of radio worse than 0.6 had them. Both were caps on links that no crowd filled.

- **A downlink with sound alone gets no cap.** It has nothing to give up but its repair, and its packets are too far apart to show runs. That alone cures [the near uplink](bugs/near-uplink-freezes-in-bursts.md).
- **An uplink's cap goes if it changes nothing.** For 4.5 s there must be no queue, no fall of the least delay, and the same loss as before the cap. If the loss then rises with the rate, or the delay falls, the cap can return, and has no trial for 30 s.

Neither adds a constant. Entries are frozen %; frames that are small, %; kbit/s. Each is six lessons of 20 s on seeds 101 to 104, which were not used for choosing. The scattered rows include most of the trial.

| Loss, and round trip | 0.6 | Before | Now |
| --- | --- | --- | --- |
| 45% in bursts of 12 ms, 30 ms | 2.8; 8; 1,222 | 14.8; 21; 1,010 | 3.3; 7; 1,234 |
| Bursts of 20 ms | 4.0; 7; 1,219 | 9.8; 14; 1,115 | 4.0; 8; 1,202 |
| Bursts of 12 ms, 100 ms | 6.7; 26; 932 | 23.3; 46; 646 | 8.9; 30; 863 |
| 26% scattered, 40 ms | 0.1; 0; 1,398 | 0.1; 32; 699 | 0.2; 2; 1,278 |
| 30% | 0.3; 0; 1,396 | 0.3; 94; 120 | 0.4; 10; 1,092 |
| 30%, 60 ms, with 10 ms of jitter | 0.8; 1; 1,337 | 2.3; 97; 101 | 1.3; 21; 994 |
| 34%, 40 ms | 1.0; 1; 1,373 | 1.1; 99; 92 | 1.2; 32; 748 |
| **40%** | 2.4; 5; 1,197 | 5.0; 100; 78 | 2.8; 100; 80 |
| 28%, with a camera each way | 39; 13; 726 | 1.0; 87; 165 | 1.0; 49; 638 |

The worst seeds of the first two rows froze 4.2 and 5.3%, and 4.2 and 5.2 in 0.6. Scattered loss of over 35% still passes for a crowd's, and a downlink has no trial.
Crowds of 25 on two links had the same late frames as before over 24 seeds, 9.6 and 9.5%. One of 40 had 62.8 for 62.2, and one that gathers for 25 s had 22.0 for 21.3.

| What lost | Why |
| --- | --- |
| [A trial on downlinks too](variants/trial-both-ways.patch) | The last row was small for only 17% of the time. But a crowd's downlinks were cleared by mistake: 0.7 points more were late, and up to 26% on one seed. |
| A verdict at any moment after 3 s | A crowd's falling loss always passes at some moment. Crowds had 22 to 56% late, for 9 to 21. |
| One verdict after 3 s | The picture is back sooner, and crowds had up to 3.5 points more. |
| Clearing at any loss | It cures the row of 40%, and the crowd of 40 had 80% late for 63. |
| Ending a cap whenever only sound flows | A crowd's pictures come and go, and it had up to twice the late frames. |
| NACKs that no cap slows | It cures the near uplink's picture, but 4% of the sound that it hears stays late. |
| Telling a queue by the sizes that it drops, or by the delay beside each gap | Many queues count packets and not bytes. A sender's own bursts hide the few milliseconds. Neither was built. |

## Downloads

A builder had measured 4 to 5.5% frozen in Chromium beside the kernel's downloads, and a tester 0 to 0.7%. They had played different links. The tester had two flows behind 100 and 200 ms, and the builder four, behind 50 and 300 ms.
Two more things move the figure: whether the run includes the downloads' start, and whether the radio loses packets, which keeps Cubic from filling its buffer.

| Chromium, 40 s, one run each: frozen %; longest stop, s | Before: 2% loss, from 10 s after the start | Before: no loss, with the start | Now, the same |
| --- | --- | --- | --- |
| `bbr4`: 10 Mbit/s, 50 ms | 0; 0.2 | 1.9; 0.6 | 0; 0.2 in an earlier build. The last had 1.3; 0.3, with a starved encoder |
| `cubic1`: 10 Mbit/s, 300 ms | 0; 0.1 | 1.7; 0.4 | 0; 0.2 |
| `cubic4`: 3 Mbit/s, 300 ms | 2.2; 0.7 | 6.8; 0.6 | 3.0; 0.8 |

Simulations shared the cores in all of these. The picture pays: `cubic1` and `cubic4` each lost 1.5 dB. **`cubic4` misses the target of 2%.**
Behind 300 ms no resend is in time, so the small encoding breaks when both of its copies meet one overflow.

| `sim`, 16 homes, one seed | Frozen % |
| --- | --- |
| Before | 9.4 |
| With [a BBR that is fitted to the kernel's](downloads.md) | 3.7 |
| And the cap, and the small encoding insured beside a rival | 2.3 |
| And twice the pace for the first 2 s, which halves the longest stop | 2.1 |
| And a cover, which the page asks for only on a lossy link | 1.4 |
| As landed, on a new seed | 2.1, and 6.0 at worst |

## Policers

A policer drops in runs and with no queue, so once one is suspected on an uplink all loss counts, from a second after its rate was set. A downlink's [sets no cap](testers-of-overload.md#a-downlinks-policer). Entries are late %; frozen %; kbit/s, on four seeds.

| Rate and bucket | Before | Now |
| --- | --- | --- |
| 700 kbit/s and 60 ms, a plain client | 11.3; 7.5; 385 | 0.2; 0.3; 459 |
| 900 kbit/s and 150 ms | 0.5; 2.0; 555 | 0.6; 1.2; 544 |
| 500 kbit/s and 60 ms | 0.4; 1.1; 236 | 0; 1.9; 192 |
| 800 kbit/s and 10 ms | 7.0; 9.9; 133 | 2.3; 7.8; 103 |
| 1.5 Mbit/s and 10 ms | 6.1; 7.5; 198 | 1.5; 4.6; 130 |

## The viewer's cells

One run of 30 s each, on four cores of a busy machine, with no run of the earlier build beside it. Nothing froze. Two figures are the two directions.

| Cell | Concealed % | PSNR, dB | Mouth to ear, ms | Recorded |
| --- | --- | --- | --- | --- |
| `a` | 0, 0.4 | 40.5, 41.9 | 280, 290 | 0.1; 41.4; 300 |
| `b` | 0.3, 0.6 | 40.9, 40.4 | 325, 345 | 0.7; 40.5; 344 |
| `c` | 0.1, 0.1 | 42.8, 42.7 | 260, 260 | 0.1; 42.6; 261 |
| `e` | 0 | 40.9 | 170 | 0; 40.2; 180 |
| `f` | 0, 0 | 42.2, 42.3 | 115, 110 | 0; 42.9; 110 |
| `g` | 0, 0.3 | 40.6, 41.9 | 375, 370 | 0.1; 40.0; 358 |
| `h` | 0.1, 0.1 | 42.4, 42.2 | 365, 360 | |

`f` is 0.7 dB lower and the tutor's picture in `a` 0.9, but [the earlier relay is no better in the same runs](testers-of-overload.md#in-chromium). `d` had no verdict, as its four browsers starved.

## What failed, and my wrong guesses

The patch [`overload-rules`](variants/overload-rules.patch) has the first builds, with their settings as knobs.

- **A cap that stays strict once it is set.** A radio with 20% of independent loss fell from 1,400 to 99 kbit/s. It is strict for 10 s after heavy loss.
- **A cap with no memory.** Those behind a hidden queue bore 25% for good, and the deep buffer had 35% late.
- **A cap at the first overload.** Cubic's slow start set it, and four flows froze 19% for 2.
- **The cap in place of the search for a policer.** A bucket of 150 ms got 160 kbit/s of 560.
- **Twice the pace whenever the link is much wider than the estimate.** Clients with no cover overflowed their own links, and two scenarios missed their bounds.
- **Counting only scattered loss** gains less than I thought, since counting gaps and not packets does most of it. A radio that loses 45% keeps 770 kbit/s with it and 665 without.
- A lower floor, a deeper cut, a pace of 1, keeping the least delay through loss, and sending the small encoding ahead of a leaving one gained nothing.
- One group for everybody who is overloaded, whatever the network, was not built. A newcomer would still join it only after its first 2 s.

The estimator and the groups had 183 constants, and this left 169. Seven of the 14 are names for one value that now have one: how long a limit is remembered, and a few shares of loss.
