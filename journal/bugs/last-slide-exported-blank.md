# A Go member's last slide was listed as lost, and was blank in the export

**State:** fixed, also for a screen of which nothing reaches the relay.

**Found by:** a model tester of the clients.

**How it showed:** with no fault, a last slide stood for 45 s. Most of that was listed as `loss`, and was blank.

**Cause:** a still picture was excused only if a segment followed it.

**Fix:** a screen's silence is loss only while its member's other tracks are lost, or in the 5 s before a known break.
That let a screen which alone was lost pass for a still one. So the recorder now notes when a later picture is known to be missing: a packet of it has come, the relay's reports count packets that have not, or the relay has paused the screen.

**Test:** `TestASlideStandsUntilSomethingShowsALoss` in `internal/egress/recording`.
`TestAScreenThatAloneIsLostUntilItsEndIsListedAsLost` in `internal/egress/recording`, and `TestAVideoLacksAPictureOnlyWhileSomethingShowsThat` in `internal/client/endpoint`, have the lost screen. `TestAScreenThatItsUplinkDropsIsListedAsLost` has a real relay, recorder and uplink.

**Cost:** one note for each such loss. If an uplink drops every packet of a screen and few of its sound, the recorder gets just what a still screen sends.

**What failed:** having the relay compare the publisher's count of packets with its own was ruled out from libwebrtc's source. `GetFeedbackState` adds the RTX stream's packets and bytes to a sender report's counts.
So a lost probe or resend would pass for a lost slide, and blank a still one again. Nor can the relay just pass that count on, since receivers ask for a stream's last packets by the count that they get.
It needs the publisher to say when it last sent a picture, which is a new message for both clients, the relay and the recorder.

## The publisher's word

Each `quality` tells a publisher the number of its screen's newest packet at the relay. If it has sent a picture since it first heard that number, it answers `screen_lost`, and the relay passes that to the recorder.
The recorder heeds it only while that packet is its newest too. So a stalled socket cannot blank a slide, and a sound link costs no message.

Two designs were dropped on paper. A time of the last picture needs two clocks to agree, or a message that is not late. A flag in the roster outlasts the picture that ends it by up to 2 s, and would blank that one.

In Chromium 156, nftables dropped the screen's two SSRCs for the last 16 s of a share. Before, the manifest listed nothing. Now it listed `loss` from 2.9 s after the last picture. With nothing dropped, it listed none. Each is one run.
Until the word comes, the last slide stands. A client that never sends it is treated as before.
