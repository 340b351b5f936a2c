# An earlier Go client's write of permissions emptied the name

**State.** Fixed before any release had it.

**Found by.** The model that wrote [the fix which caused it](write-changes-unnamed-fields.md). A model tester showed it with the released program.

**How it showed.** The released `members add ROOM MEMBER --may-publish camera` emptied a student's name, and was refused for a tutor.

**Cause.** The released Go client always sends `name`, and an empty one now counted.

**Fix.** A call with a deadline and Go's default `User-Agent` is read as before: an empty name beside permissions and no role is left out. The Go client now names itself.

**Test.** None now. The fix went with [the other code for programs of 0.5](../old-programs.md), and upgrading that client is a step in the changelog.

**Cost.** Another Go program that sends both headers must add `role` to empty a name in such a write. A released client whose transport or proxy replaces `User-Agent` is not recognised.

**What failed.** The body cannot tell the callers apart, since the Node.js client sends the same fields and means them. Nor can `Brightrelay-Call`, which a call with one try lacks.
