# One busy room delayed other rooms' messages, or blocked another's changes

**State.** Fixed.

**Found by.** A model-run outside test of overload.

**How it showed.** Beside a room with full message queues and 20 changes a second, other rooms' messages took over a second. Beside a room with 1,500 changes a second, a quiet one had 51 of 61 changes refused, with "no quorum".

**Cause.** All rooms of a shard shared one goroutine for their events, which waited for the busy room's lock. Rooms shared 4,096 turns for changes, by a hash of their IDs.

**Fix.** Each room has its own queue of events and its own turn. At most 1,024 changes wait for a turn, and one that does not get it says that the room has too many.

**Test.** `TestARoomThatIsSlowToTakeItsEventsDelaysNoOther` in `internal/dataplane/shard`, and `TestARoomWhoseTurnIsTakenSaysSoAndHoldsUpNoRoomThatHashesAlike` in `internal/store`.

**Cost.** A goroutine is started for each batch of a room's events. That was not timed.

**What failed.** Nothing.
