# A mute that came and went in an outage left the devices on the air

**State.** Fixed. A client that never sends its `state` now stays blocked until it joins again.

**Found by.** Model-run outside tests of the clients and of permissions.

**How it showed.** A tutor locked and unlocked a student's devices during an outage of 8 s. When the link returned, camera and microphone were live with no act of the student. Clients of 0.4 were heard as soon as any mute was lifted. A model tester then found that a Go member who began a share during a mute was heard when it was lifted, since `SetTrackState` sets all three sources.

**To repeat it.** Have a Go member write sound all the time. Take `microphone` out of its `may_publish`. Call `SetTrackState(TrackState{Screen: true})`, as the manual does to start a share. Give the permission back.

**Cause.** Only clients kept a device off, and only when they saw one roster differ from the last.

**Fix.** The API counts each loss and each return of a source in the member's record. A client switches off when a count rises, and repeats the counts in its state. Relays block the source until then, so nothing leaks before the roster arrives. For an earlier client, a state with the source off does the same, and the owner passes that on to its standbys.

A loss also raises the count to the time of day, in seconds. So a relay with no word of an earlier client, as after a cold failover, sees which sources it lost during its stay, and blocks those until it has switched them off.
And a mute binds a client that saw higher counts before the store went back to a snapshot. A model tester suspected that of a restore, which is safe, since it revokes every token.

**Test.** `TestAMuteThatCameAndWentBindsUntilTheClientHasSwitchedOff` in `internal/control/lesson`, `TestEachChangeOfAPermissionIsCountedOnce` in `internal/control/api`, `TestADenialThatCameAndWentSwitchesTheSourceOff` in `client`, and `web/test/access.test.js`.
`TestARelayWithNoWordOfAnEarlierClientBlocksWhatItLostInItsStay` and `TestAMuteBindsAClientThatSawCountsWhichTheStoreHasLost` in `internal/control/lesson`.
`TestAClientThatNeverSaysItsStateStaysBlockedAfterAMute` is beside them.

**Cost.** It needs cluster version 3. A client of 0.4 shows its device as on while the relay blocks it, until its user switches it off and on. One of 0.5 [is told](earlier-client-blocked-unawares.md). After a cold failover, an earlier client that was muted in its stay must switch on again, even if it had done so.

**What failed.** The first fix counted only losses, and missed that Go member. A latch in the relay was once rejected, since it would silence a client that never sends its state. Such a client is now the one exception, so the audit's members still send through every mute. Having the Go client ignore `SetTrackState` under a lock was rejected, as tests use that to try the relay.

**How it ended.** The exception for such a client was taken out, since a child who is heard unawares is worse than a program that must send one message. It also removed a case from `denials.go`.
The audit's members now say at once that they have heeded every mute to come. They still send through each, so the relay's own block is what the audit judges, and its timing is as before.
