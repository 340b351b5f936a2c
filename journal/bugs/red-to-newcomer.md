# A newcomer was sent redundant audio that it was never offered

**State.** fixed

**Found by.** A model-run outside test of the packet path.

**How it showed.** 44 of 50 newcomers without the feature `red` got RED as their first audio packet, and 40 of 50 on stock pion then never heard the tutor.

**Cause.** The publisher's answer lifts the hold on its track, and the subscription starts at the newest packet, which could still be RED. Video had a guard at its start, and audio none.

**Fix.** A subscription starts only at a packet that its viewer was offered. And `sendFirst`, which every first copy passes, withholds any other, of audio or video. That covers a repair that comes late, and the packets that keep SRTP in step.

**Test.** `TestAViewerWhoLacksREDIsNeverSentIt`.

**Cost.** None measured.

**What failed.** Nothing was tried before this fix.
