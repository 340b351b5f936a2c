# Loss beyond the link's own

**Problem.** Three open bugs were the estimator's: [a crowd that keeps its queue full](bugs/crowd-keeps-queue-full.md), [a download after a fall](bugs/download-after-a-fall.md) and [a longer route on a lossy link](bugs/longer-route.md).
The first had shown only on real processes. `sim` shows it too once the crowd gathers over 8 s or more, and not 2.

## What the traces showed

1. The members of a crowd make their trials at different times. Each finds the queue still full, takes it for a download's, and may not try again for a minute.
2. A deep buffer stays full with 2 to 5% of loss, and a trial needed 8%.
3. The limits on loss were absolute. A radio that loses 5% by itself had no floor beside a download, and no rule for a longer route.
4. By the way: on a thin, far and lossy link a paused picture stayed paused for 30 s and more, with no queue. Most of each probe was repeated audio, which no report times, so 400 kbit/s read as about 200.

## The rules

- The link's own loss is what it had when it was last steady. The trial, the thin floor and the longer route go by the loss above that.
- A floor is there to compete with TCP. Loss at which TCP would get under 200 kbit/s starts a trial, however lately one has failed.
- A trial waits 12 s more while the round trip stays over 400 ms. A queue that is limited in bytes spares small packets, so those who have paused see little loss.
- A probe counts the repeated audio.

## In `sim`

Links were drawn at random, and these were drawn anew after the constants had been chosen. Each was played on two seeds. Entries are late sound %; frozen %; kbit/s; the mean of the longest stop in s.
Paused video counts as frozen, as does much of a picture that is 500 ms away. All rows but the first still had the held base of the next table.

| Kind | Runs | Before | After |
| --- | --- | --- | --- |
| Crowds of 12 to 24, with 140 to 340 kbit/s each | 96 | 15.7; 28.9; 111; 9.7 | 1.8; 25.5; 116; 7.0 |
| Such a crowd's link shrinks under it | 32 | 4.9; 31.6; 114; 7.0 | **5.4; 31.9; 114; 8.3** |
| One to three downloads | 80 | 16.6; 33.1; 210; 10.1 | 16.6; 28.5; 206; 6.8 |
| A download after a fall | 80 | 5.1; 12.7; 587; 4.4 | 5.2; 10.8; 595; 3.9 |
| A steady, thin and lossy link | 80 | 2.1; 18.3; 300; 6.6 | 2.2; 13.9; 317; 1.5 |
| A lossy link that swings | 40 | 1.7; 8.1; 610; 2.7 | **2.0**; 6.1; 614; 1.1 |
| A route that grows by up to 300 ms | 16 | 26.9; 30.5; 521; 5.8 | 26.6; 23.5; **479**; 2.3 |
| By 450 to 550 ms | 32 | 98; 42.6; 498; 12.6 | 98; 33.4; 513; 3.0 |

Over a fifth of the sound was late in 17 of the 96 crowds before, and in 3 after.
On the links that were used for choosing, the probe's rule alone took the steady thin links from 13.6 to 8.7% frozen, and moved little else. The rule for TCP alone took four crowds from 37 to 71% late sound to 0 to 22%.
The longer trial took eight crowds from 3.9 to 0.4%. The thin floor took downloads after a fall from 14.1 to 9.2% frozen, before it was narrowed for the trickle below.

## What failed

| Attempt | Result |
| --- | --- |
| Hold the base delay while a queue overflows | The traces showed it expire, and I took that for a main cause. Alone it left 60 to 70% late sound in the worst crowds, and beside the other rules it gave 2.1% for 1.8. |
| A trial when TCP would get under 250 kbit/s | One overflow of one download was enough. `rfc8867-download` missed its bound on 4 seeds of 10. |
| The same, only while the round trip is near its peak | It still missed on 2 of 4. |
| Trials of 12 s in any buffer | Two downloads on a lossy link froze 65% for 26. |
| The least floor after any trial | Crowds gained nothing, and downloads lost up to 60% of their rate. |
| The thin floor at any loss | The best for downloads: one froze 2% for 20. But crowds in buffers of 30 and 50 ms froze 4 and 10 points more. |
| That, only behind a queue of 60 ms | A link that fell to 100 kbit/s had twice the late sound. |
| After a failed trial, take the download's floor at once | A download in 60 ms froze 3.7% for 5.8, with a shorter trial too. But a shallow crowd's late sound went from 2 to 8%. |
| Stop holding a fallen link to its measured rate after a second of queue | Downloads after a fall froze up to 5 points more. |
| The link's own loss as runs per packet | A burst is one run at any rate, so that figure rises several times over when video pauses. |

## In Chromium

Both builds ran side by side, the new one before the last changes to the thin floor and the base. Entries are frozen %; PSNR.

| | Student, before | After | Tutor, before | After |
| --- | --- | --- | --- | --- |
| `swing8`, two seeds | 1.1, 0.5; 37.1, 35.5 | 0.9, 0.6; 36.6, 36.3 | 0.4, 1.0; 36.7, 36.0 | **3.2**, 0.8; 36.7, 36.0 |
| `a`, one seed | 0; 40.8 | 0; 40.8 | 1.0; 42.0 | 0; 42.1 |

The 3.2% was not traced. That build changed nothing on an uplink, and the tutor's downlink is clean.

## The crowd on real processes

Fifty students on 10 Mbit/s, behind a kernel's queue of 500 ms. Entries are the sound that was on time from 40 to 60 s.

| Build | Runs |
| --- | --- |
| Before | 58, 16% |
| Without the longer trial, and with TCP starved at 250 kbit/s | 64, 100, 28% |
| **Chosen** | 100, 98, 100, 100% |

The queue still takes 15 to 35 s to drain, and in the second of those runs it filled again at 60 s. Three runs of a build in between had 100, 100 and 97%, the last two while short of CPU.

## Tests that chance decides

Three tests are deterministic, but any change to the estimator draws them anew. `TestAViewerWithNoPictureIsGivenOneThatBarelyFits` misses on 3 seeds of 60 before these rules, and on 5 with most of them.
`TestCrowdOnATightLinkDoesNotTakeItselfForADownload` wants a ratio under 0.85 from three seeds. With the held base, those gave 1.13, and twelve gave 0.71. `TestACrowdThatGathersSlowlyDrainsItsQueue` misses in 2 runs of 24 over eight seeds, against 20 before.
