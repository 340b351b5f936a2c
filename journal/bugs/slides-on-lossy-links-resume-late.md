# Lessons with slides can resume late on lossy links

**State.** Partly fixed: a late resume is about a tenth as likely. At 15% loss on the tutor's link too, one lesson in 50 is still late.

**Found by.** A model-run outside test of resuming.

**How it showed.** A tutor shared slides on `wifi8`, with two students on `mobile15`. After the busiest relay was paused for 3 s, two or three of 24 people took 3.1 to 3.5 s to resume, in 3 runs of 3 on two cores.

**Cause.** Most of it was the measure. The stand-ins knew a move by a change of SSRC, so a short stall that ended on a camera's other encoding was charged to the fault, though the picture had been back for 2 s. Without any screen, `sim` had as many late lessons: 34 of 300, against 35.

The rest is real. A page is 128 packets and a try takes about a second, so a resume has three at most. The first page left before any limit had come and overflowed the uplink, whose repairs then came too late to be repaired again. The new bucket's tokens went to cameras and to insurance of sound. And each try waited for proof that the last had failed.

**Fix.** The stand-ins count their publisher's connections. The relay sends a screen's limit at its first packet, and holds it at 1.2 Mbit/s until all have the page. It keeps half of the bucket for that page, and asks for the next keyframe at a risk of 0.3.

| Lessons in `sim`, by the right measure | Over 2.5 s | Over 3 s |
| --- | --- | --- |
| Tutor on `wifi8`: before, of 400; after, of 300 | 15; 3 | 4; 1 |
| Tutor on `mobile15` | 66; 25 | 31; 7 |

**Test.** `TestAChangeOfEncodingIsNoMoveAndHidesNone` in `internal/lab/standin`, and `TestPicturesResumeInTimeThoughTheirFirstKeyframesFail` in `internal/lab/edgecases`. `TestPicturesResumeInTimeWhereKeyframesOftenFail` there plays the rest, and is expected to fail.

**Cost.** A first page takes about 0.1 s longer on a clean link. Large cameras get less repair until it has come.

**What failed.** No one of the rules did much alone. These gained nothing: more insurance for the page, a short round trip for its publisher, holding back the first request for a keyframe, and a limit of 1 Mbit/s. A first keyframe whose first packet is lost on the uplink still wastes a try, since no gap shows it. Asking for the 16 numbers before a first packet that starts no keyframe gained too little to keep. Of 150 runs of two such lessons, 13 had a resume over 2.55 s, against 16. Traces of the nine slowest showed no one cause: each took three pages or more, and a viewer lost each of the earlier ones.
