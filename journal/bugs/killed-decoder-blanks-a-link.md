# A killed decoder left a link's tile blank for good

**State:** fixed.

**Found by:** a model tester.

**How it showed:** one decoding ffmpeg was killed. The link was `ready`, with a blank tile, and nothing was logged.

**Cause:** any failure of a decoder counted as a video that cannot be decoded, and the recorder discarded that.

**Fix:** a decoder that is killed, cannot run or lacks memory fails the export, which is tried again. What truly cannot be decoded is logged.

**Test:** `TestAnExportFailsIfADecoderIsKilledOrCannotRun` in `internal/egress/recording`.

**Cost:** a video that crashes ffmpeg leaves its link `failed`.
