# A paused download could get 16 MiB more of an erased video

**State:** fixed. It came with reading ahead, and was never released.

**Found by:** a model tester, by reading the code. It was shown in a test, and not on the real programs.

**How it showed:** a quick reader paused, the video was erased, and the reader then got the pieces that had been read ahead.

**Cause:** a download ends at the first piece that the archive lacks. Up to eight were kept in memory for as long as the request lasted.

**Fix:** a reader that is a second slower than the archive loses them (`internal/egress/recording/pieces.go`). It still gets the rest of the piece in hand, as it always did, and one that keeps reading quickly gets those already fetched.

**Test:** `TestADownloadThatWasPausedGetsNoFurtherPieceOfAnErasedVideo` in `internal/egress/recording`.

**Cost:** those pieces are read again after a pause.
