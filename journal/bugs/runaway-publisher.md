# One member's sequence numbers had the others disconnected

**State.** Fixed.

**Found by.** A model-run outside test of the packet path.

**How it showed.** A camera sent 28 Mbit/s for 12 s with no keyframe, or kept to its limits and sent its skips in one burst of tiny packets. At its next keyframe, viewers were told to reconnect: 4 of 4 and 6 of 6 runs.

**Cause.** A stopped flow keeps its viewer's SRTP in step with one packet in 4,000. It sent only the newest packet, and only at an upkeep. Over the rate the newest is nearly always dropped, and a burst passes the widest gap between two upkeeps.

**Fix.** It walks the held packets, and sends one at every 4,000 numbers. A room whose streams have advanced by 500 numbers does so at its next tick.

**Test.** `TestAPublishersNumbersCostNoViewerItsConnection`.

**Cost.** An addition for each packet, and a walk over a room's subscriptions up to three times a second.

**What failed.** Doing it before the viewers' own sends spent the first packet of a waiting keyframe on it, which an older test caught. A rule that broke the flow of a viewer who lags by 4,000 numbers was built too. No input within the limits needed it, so it went.
