# Members who stayed away kept rooms on a drained or starved relay

**State.** Fixed. It came with [the fix for waiting tutors](waiting-tutors-close-cluster.md).

**Found by.** A model-run outside test under load.

**How it showed.** Rooms of eight with two present were admitted until some were refused. A relay that was then drained or starved kept its rooms, beside two idle peers.

**Cause.** Admission lent the slack against absent members, up to the whole capacity. A drain still counted them in full against that capacity.

**Fix.** A move that cannot wait counts only those who have come, in the room and on the relay that takes it. Evening out counts everyone, as before.

**Test.** `TestMembersWhoStayAwayDoNotKeepRoomsOnARelayThatMustGiveThemUp` in `internal/control/cluster/plan`.

**Cost.** If all those members come after such a move, the relay is past its capacity, and pauses videos.

**What failed.** Nothing.
