# A Go member's locked microphone goes live when the lock is lifted

**State:** open

**Found by:** A model tester, at a952c4fe.

**How it showed:** The tutor got 100 packets of sound in 2 s, with no call since the lock was lifted (3 runs of 3). If the share began before the lock, the microphone stayed off.

**To repeat it:** Have a Go member write sound all the time. Take `microphone` out of its `may_publish`. Call `SetTrackState(TrackState{Screen: true})`, as the manual does to start a share. Give the permission back.

**Cause,** by reading: `SetTrackState` in `client/client.go` replaces the whole state, and ignores what is denied. `obeyPermissions` acts only when a source is newly denied. The browser SDK refuses to switch on a forbidden device.
