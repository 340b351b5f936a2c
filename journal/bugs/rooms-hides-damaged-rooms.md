# The API clients listed all rooms but the damaged ones, with no error

**State.** Fixed.

**Found by.** A model tester.

**How it showed.** `rooms()` and `Rooms` gave two rooms of three.

**To repeat it.** Make three rooms on an external etcd. Change one bit of a member's name in one room's record. List the rooms with either client.

**Cause.** Both ignored a page's `unreadable`.

**Fix.** They give every room that can be read, and then fail with the names of the others, as `rooms list` does.

**Test.** `TestAListOfRoomsEndsByNamingTheDamagedOnes` in `client`, and `web/test/calls.test.js`.

**Cost.** A backend's loop over all rooms now fails at its end until the damaged room is deleted.

**What failed.** Nothing.
