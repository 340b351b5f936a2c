# A mute that reached the owner late erased the unmute on the standby

**State.** Fixed.

**Found by.** A model-run outside test of the clients.

**How it showed.** A student muted and unmuted 300 ms apart. The mute took 450 ms to the owner, and then her way to its HTTP port went down. She was not heard again, though her standby's socket was sound.

**Cause.** On a standby the word that arrived last holds. It took the owner's older word, and so had [nothing to pass on](unmute-without-a-socket.md).

**Fix.** If the owner's word overrules a standby's socket for a second, the standby closes that socket. The client's next one says what holds, and that is passed on. A socket that has said only one state is left open, so this cannot repeat by itself.

**Test.** `TestAStandbyWhoseChannelIsOverruledHasTheClientSayAgainWhatHolds` in `internal/control/lesson`.

**Cost.** Such an unmute takes two seconds and a dial. A standby's socket that is a second behind the owner's at a change of state is dialled again.

**What failed.** Nothing.
