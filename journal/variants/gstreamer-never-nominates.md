# A GStreamer source on a lossy link can fail to start

**State:** open if its first three checks are all lost, and otherwise fixed.

**Found by:** `TestASourceResumesWithinThreeSeconds`, in a full run on ab3572e9.

**How it showed:** at 15% loss, a source's offer was accepted, and the gateway ended it as `silent`.

**Cause:** libnice 0.1.21 sends a check three times in 2 s, and then gives its pair up for good. A start needs two checks, since the second nominates.
A round trip is lost 28% of the time, so 2 × 0.28³ is 4% of starts. An outage of 2.5 s at the first reply, the nomination or its reply ended every start.

**Fix:** until DTLS is done, the gateway checks the source every 300 ms. That makes an agent try its pair again, even a failed one.
The first guess was copies of the replies. They were not built: they cannot help a lost nomination, so 0.7% would still fail.

| At 15% loss, on four overloaded cores | Starts | Failed | 95% had a picture within |
| --- | --- | --- | --- |
| GStreamer, before | 172 | 7 | 8.8 s |
| GStreamer, after | 201 | 0 | 7.5 s |
| ffmpeg, which gets no checks | 216 | 0 | 2.7 s |

**What no gateway can mend:** if all of the first three checks are lost, which is 0.3% of starts there, it has no address to check. So the test of the resume spares a source's first datagram.

**Test:** the three outages, in `TestRealSourcesPublishByWHIP`. `TestGStreamerOutlastsALossOfItsFirstChecks` is expected to fail.
