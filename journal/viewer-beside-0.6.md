# The viewer's cells beside 0.6

**The question.** Cameras are now capped by quality, and links that move or are shared have new rules. Is any of the viewer's cells worse than in 0.6?

**Method.** Each build ran with its own viewer, in turn, on a machine of 32 EPYC cores that ran nothing else. Four lessons ran at once, on eight cores each. The seeds were new, and no run is left out.
Entries are means of three seeds: frozen %; concealed %; PSNR in dB; mouth to ear in ms; kbit/s. Cells whose two links are alike pool both directions. One freeze in one run moves a mean by up to 0.4 points.

## Default settings

This is e5752fe7, on seeds 8101 to 8103, before [the trial of an uplink's cap](overload.md) and [the fix of false groups](shared-links.md).

| Cell | 0.6 | Now |
| --- | --- | --- |
| `a` | 0.39; 0.20; 41.6; 303; 1,816 | 0.13; 0.21; 41.5; 293; 1,716 |
| `a`, loss on the publisher's leg | 0.24; 0.17; 42.4; 295; 1,208 | 0.59; 0.18; 42.2; 288; 1,032 |
| `b` | 0.58; 0.41; 40.9; 342; 1,776 | 0.70; 0.54; 41.0; 335; 1,742 |
| `c` | 0; 0.09; 42.7; 260; 1,742 | 0; 0.08; 42.3; 259; 1,180 |
| `d` | 0; 0; 42.9; 163; 2,112 | 0; 0; 42.3; 128; 1,315 |
| `e` | 0; 0.05; 40.3; 183; 739 | 0.17; 0.08; 40.3; 197; 737 |
| `f` | 0; 0; 42.9; 113; 1,690 | 0; 0; 42.3; 101; 873 |
| `g` | 0.39; 0.31; 40.1; 377; 2,057 | 0.50; 0.35; 40.3; 377; 2,004 |
| `g`, loss on the publisher's leg | 1.16; 0.18; 42.1; 370; 1,212 | 0.71; 0.08; 42.0; 368; 1,073 |
| `h` | 0.08; 0.10; 42.2; 348; 2,212 | 0.27; 0.08; 42.0; 357; 1,707 |

Freezes differ by about one freeze in three runs, either way. A clean link carries half the bytes, for 0.6 dB. A link that loses 15% saves almost none.

## With `video: best`

This is 6153f637, on seeds 8401 to 8403, and has the first three figures.

| Cell | 0.6, AV1 | Now | 0.6, VP8 | Now |
| --- | --- | --- | --- | --- |
| `a` | 0.42; 0.04; 41.2 | 0.32; 0.03; 41.8 | 0; 0.04; 39.6 | 0.18; 0.05; 39.9 |
| `b` | 0.19; 0.40; 41.3 | 0.07; 0.41; 40.9 | 0.28; 0.37; 39.1 | 0.35; 0.51; **37.9** |
| `g` | 0.44; 0.03; 40.4 | 0.28; 0.01; 40.5 | 0.31; 0.10; 38.3 | 0.19; 0.06; 38.2 |
| `aslide` | 0.49; 0.04; 45.0 | **1.24**; 0.04; 45.1 | 1.43; 0.02; 41.1 | **2.96**; 0.06; 41.3 |

**Two may be worse, and neither is traced.** Slides froze more on two seeds of three, in both codecs, though single runs have always ranged from 0 to 5%.
In VP8, `b` on seed 8402 carried a quarter less in both directions, and lost about 3 dB. Both people there share a /24, so a false group is my guess.

[An earlier run on four busy cores](peers.md#this-version-in-the-viewer) had the camera about 1.5 dB lower. These runs do not repeat that.

## The twelve recorded links

This is a8e1900e with default settings, in `deep`, for 60 s a trace. Both builds ran under the newer viewer, which times hurried speech too. Six lessons ran at once, on five cores each. Each row is the mean of 24 views.

| Seed | Build | Shown late % | Frozen % | Concealed % | Mouth to ear at p95, ms | dB |
| --- | --- | --- | --- | --- | --- | --- |
| 8501 | 0.6 | 28 | 5.0 | 2.9 | 855 | 40.3 |
| | Now | 2.1 | 3.1 | 3.3 | 483 | 39.5 |
| 8502 | 0.6 | 31 | 5.1 | 2.8 | 858 | 40.6 |
| | Now | 2.4 | 3.2 | 3.1 | 533 | 38.6 |
| 8503 | 0.6 | 28 | 5.1 | 2.8 | 785 | 40.0 |
| | Now | 2.3 | 2.7 | 3.0 | 468 | 39.1 |

The host took 13 to 20% of the cores' time in the last three rows. About a sixth of the seconds could not be matched, and are not in the mouth to ear.
