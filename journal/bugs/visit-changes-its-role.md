# Time was billed under a role that its member did not have

**State:** fixed.

**Found by:** two model testers, on real processes with no fault.

**How it showed:** two people left, and 5 s later the next booking had them trade roles. The bill had the tutor as the student. An assistant of 20 s who became an observer for 2 s had 22 `seconds`.

**Cause:** `Track` gave the member's present role to every visit that was not final. Only a move into or out of the class ended one. The same line marked a visit as recorded after its member had left.

**Fix:** a visit's role is set once. Any change of role cuts the visit and begins the next, and `Recorded` changes only while a visit is open.
A visit that the store missed ends where a span has a new role, and late pieces of two roles are not joined.

**Cost:** a change between tutor and student, or observer and assistant, now makes a `member.left`, a `member.joined` and one write by the owner.

**Tests:** in `internal/store/room`, `TestAVisitHasOneRole`, `TestNewRolesForAWholeClassEndNoLesson`, `TestTheNextBookingChangesNothingInAVisitThatIsOver`, `TestLateTimeKeepsItsRoles` and `TestAVisitThatTheStoreMissedEndsAtItsMembersNewRole`.
