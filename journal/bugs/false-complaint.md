# One member's false word moves a room from a sound relay

**State:** open. No fix can exist that keeps honest members in.

**Found by:** the project itself, and a model-run outside test of the protocol made it repeat.

**How it showed:** a member dials the first standby with `unreached=` and the owner's name, and the room moves. The others lose about a round trip and a keyframe. One member can do that once a minute.

**Cause:** the standby believes a member who says that they reach it and not the owner.

**Fix:** none. A liar can send exactly the packets of a member whose path to the owner is broken: it need only leave the owner out. No relay can tell the two apart, so any rule that stops the liar shuts that member out of the lesson for good. The harm is bounded by the rule of once a minute, and by removing the member.

**Test:** `TestAMembersFalseWordMovesNoRoom` in `internal/node`, which is expected to fail.

**Cost:** none.

**What failed:** three rules were weighed, and none was built. Ignoring a member whom the owner hears costs the liar half a second of silence. Asking for the word several times costs it a loop. Ignoring a member who has not yet been in the lesson costs it one join, and keeps out an honest latecomer.
