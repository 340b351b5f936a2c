# A list of sources that is one space unmutes a member

**State.** Open.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** The command exited 0, and the member could publish a microphone and a camera. 3 of 3 runs. It was seen again at 0c340462.

**To repeat it.** Mute a member. Run `members allow ROOM MEMBER " "`, as a script does with `"$mic $cam"` when both are empty.

**Cause.** `sourceList.sources` in `cmd/brightrelay/members.go` tests for an empty list before it strips spaces. An empty `track.Layout` means a microphone and a camera.
