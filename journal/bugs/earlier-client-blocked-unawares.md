# An earlier client stayed unheard with its microphone shown as on

**State.** Fixed before any release had it.

**Found by.** A model tester, with the released SDK in Chromium and the released Go client.

**How it showed.** A page missed a mute and its lifting in an outage. It showed its microphone as on, and the tutor got nothing, also after `setMicrophone(true)`. So did a Go member who had called `SetTrackState` during a mute.

**Cause.** The relay [blocks the source until the client switches it off](missed-mute-leaves-devices-on.md), and said so only in counts that those clients do not read.

**Fix.** The owner lists a blocked source in that client's own `denied`, after a roster that allows it. The client switches off as for any mute, which ends the block.

**Test.** `TestAClientThatReadsNoCountsIsToldToSwitchOffWhatIsBlocked` in `internal/control/lesson`.

**Cost.** Such a client sees a mute that lasts a round trip and 100 ms.

**What failed.** Lifting the block for a client that had switched off at any time in the mute was rejected: a share that begins in a mute would put the microphone on the air again.
