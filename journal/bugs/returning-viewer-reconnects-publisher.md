# A viewer's return to a track that was off made its publisher reconnect

**State:** fixed. No release had it.

**Found by:** a model that tested [the fix for padding](padding-under-a-muted-number.md).

**How it showed:** a tutor shared a screen with a plain client, whose offer then drops the camera. After 22,000 packets of the camera, about two minutes, the tutor switched it off and ended the share. The relay ended the tutor's session with `reconnect`. On 2ed203ca nobody reconnected.

**Cause:** the rule measured from the last packet that a viewer was sent, and took all of that gap for packets sent while off. A viewer also falls behind while an encoding is declined or out of its offer, or while another relay serves it.

**Fix:** such a viewer does not count until it has been sent a packet again. If SRTP cannot bridge its gap, the viewer reconnects, as [the protocol](../../docs/protocol.md) says. The fix has no other cost.

**Test:** `TestAViewersReturnToATrackThatIsOffCostsItsPublisherNothing` in `internal/media`. It does not play the return from another relay.
