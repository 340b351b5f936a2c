# Removing a member named `..` deleted the room

**State.** Fixed.

**Found by.** A model-run tester of the operator's tools.

**How it showed.** `DELETE /v1/rooms/maths/members/..` answered 204, and the room was gone.

**Cause.** Go's router redirects an unclean path to the clean one with 307, which keeps the method.

**Fix.** A path of the API that is not clean gets 400, before the router sees it.

**Test.** `TestTheRemovalOfAMemberNamedDotDotDeletesNoRoom` in `internal/node`.

**Cost.** A caller with a doubled slash in its path gets 400, where it was redirected.
