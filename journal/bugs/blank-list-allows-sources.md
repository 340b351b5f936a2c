# A list of one space gave a member microphone and camera

**State.** Fixed.

**Found by.** A model tester.

**How it showed.** `members allow ROOM MEMBER " "` unmuted the member.

**To repeat it.** Mute a member. Run `members allow ROOM MEMBER " "`, as a script does with `"$mic $cam"` when both are empty.

**Cause.** The command tested for an empty list before it took out the spaces, and then read it as a client's tracks, where empty means those two.

**Fix.** The command splits the list itself.

**Test.** `TestAListOfSourcesHasOnlyWhatItNames` in `cmd/brightrelay`.

**Cost.** None.

**What failed.** Nothing.
