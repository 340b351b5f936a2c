# The relay forwarded tracks that their publisher had switched off

**State:** fixed

**Found by:** Model-run outside tests of the browser SDK and of the pages.

**How it showed:** A latecomer was sent a withdrawn camera and screen. With a stalled socket, a student was heard for 2 to 4 s while the tutor's page showed them as muted.

**Cause:** A member's `state` only went into the roster. Packets went by views alone, and the SDK played whatever sound came.

**Fix:** Three rules.

- The media core starts no subscription on a packet that came while its track was off (`internal/media/off.go`), and counts those packets as `dropped_switched_off`. The one in 4,000 that kept a viewer's SRTP in step went as padding, [until that was taken out](padding-under-a-muted-number.md).
- So a switch must reach the relay. The SDK and the Go client send a `ping` behind it, and dial again if no `pong` comes in a second.
- The SDK disables the sound of whoever it shows as muted. If sound keeps coming over a second after the last word from the socket, the roster is out of date, and it shows them as unmuted and plays them.

**Test:** `internal/media/off_test.go`, `TestATicketAndTheControlChannelAreEnoughToJoin` in `client`, which unmutes with no WebSocket, and the last three subtests of `web/test/choice.test.js`.

**Cost:** An unmute waits for its `state`: one trip on a sound socket, and a second and a dial on a dead one. Earlier clients wait until their socket times out, after 5 s, and then send their state again. Listeners hear it once the roster has come, 100 ms later. A video that comes back always takes a keyframe.

**What failed:** Two designs were dropped before they were built. Treating the track as viewed `off` would have sent a whole keyframe now and then, and made each start wait for a `needs` message.
The first fix forwarded that one packet as it was, so 20 ms of sound or a small frame could be played every 80 s.
Forwarding nothing at all would lose the listeners' SRTP rollover count after nine minutes of a muted Firefox, which sends silence, and would let one member make the others reconnect.

A test in `internal/lab/interop` expected a screen after its share had stopped. It had gone on passing by the one packet in 4,000 that leaked, and failed when that became padding. It now expects no screen there, and then shares again.
