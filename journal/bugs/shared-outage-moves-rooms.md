# A room moves when all its members' own links return

**State:** open.

**Found by:** a model tester of the core, at a952c4fe.

**How it showed:** 24 outages of pairs caused 9 moves in one run, and 5 in another, on cores shared with other work. No relay had a fault. Some moves had the cause `deaf`.

**To repeat it:** start six pairs on three nodes. Cut all their links for 5 to 13 s, and mend them pair by pair, 0.7 s apart. With no outage, no room moves.

**Cause:** probably `TellUnheard` in `internal/control/lesson/complaints.go`. On a standby that has never carried media it uses the way `Search`, which lacks the wait that `Witness.hold` gives the owner.
