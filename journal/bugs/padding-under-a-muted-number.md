# A viewer could get padding under the number of a muted packet

**State:** fixed.

**Found by:** a model that listed the manual's promises.

**How it showed:** the first promise says that each packet is what its publisher sent for that number. If a publisher went on sending on a track that was off, the others got padding in the place of one packet in about 4,000.

**Cause:** the relay never renumbers, so a viewer's SRTP [loses count](../srtp-rollover.md) unless it gets a packet now and then. The real packet would leak what was muted.

**Fix:** nothing is sent of a track that is off. A viewer follows a gap of up to 28,768 numbers by itself. Once the track has run 20,268 past a viewer, its publisher is told to reconnect, and comes back with streams that start afresh.
The difference is room for the largest jump that a publisher may make.

| Rejected | Why |
| --- | --- |
| Reconnecting the viewers when the track returns | One member could cost all the others their connections. |
| Padding on the RTX stream | It has its own rollover count, and audio has none. |

**Cost:** a client that sends while muted, against the protocol, reconnects after seven minutes of audio or two of video. It does so once in a mute, since no viewer has started on its new stream. The SDK sends nothing while muted, except in Firefox on a page that forbids its worker. That sent five packets a second, which would take about 70 minutes.
The first form of the rule [blamed publishers who had sent nothing](returning-viewer-reconnects-publisher.md).

**Test:** `TestATrackThatIsOffSendsNoPacketOfTheRelaysOwn` and `TestAMutedMicrophoneIsNotForwardedAndCostsNoListenerItsConnection` in `internal/media`. They replace two tests that required or allowed the padding.
