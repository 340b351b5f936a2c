# A viewer who lost the first packets at a wrap could never decrypt the stream

**State.** Fixed.

**Found by.** A model-run outside test of the packet path.

**How it showed.** A camera came on three numbers before its wrap. A viewer with no transport-wide reports lost those three, and saw nothing from then on (5 of 5 runs).

**Cause.** The wait for the wrap was counted from the subscription, not from the first packet. And only reports could show that the count was lost.

**Fix.** The wait runs from the first packet. A viewer who has confirmed nothing of a stream that wrapped, and keeps asking for keyframes, is told to reconnect.

**Test.** `TestACameraThatComesOnLateAndJustBeforeItsWrapWaitsForIt` and `TestAViewerWhoMayHaveLostItsFirstPacketsAtTheWrapAndKeepsAskingIsToldToReconnect` in `internal/media`.

**Cost.** Such a camera appears up to a second later.
