# A download after a fall stops the picture

**State:** fixed, [first in deep buffers](../loss-beyond-the-link.md), and then [in all](../shared-links.md). A model tester saw it in `sim`.

The link has 6% loss in bursts of 30 ms, and 28 ms of delay. Its downlink falls from 4 Mbit/s to 900 kbit/s with a queue of 60 ms. Eight seconds later a `competing_flow` runs for 20 s.
Over both views of ten lessons on the SDK, pictures froze 8% of 45 s, and the longest stop was 18 s. The sound was 0.2% late. 9cdb8be froze 15%.

**Cause.** In so short a buffer the download loses 17%, which starts a crowd's trial and keeps it going. Its queue also seems to clear in each cycle, so the verdict that it is a download's comes late or never.
The rules that helped it hurt a crowd in a short buffer. Pictures now freeze 4% there, and still stop for 14 s.

**Test.** `TestADownloadInAShortBufferLeavesAPicture` in `internal/lab/edgecases`.
