# A Multipath TCP connection outlived a cut

**State.** Fixed.

**Found by.** A model-run outside test that followed earlier leads.

**How it showed.** A backend with Multipath TCP sent a `DELETE` into a cut of 23 s. It arrived, and deleted 5 of 5 rooms.

**Cause.** Go listens with Multipath TCP by default, and `TCP_USER_TIMEOUT` has no effect on such a socket. TURN's ports had the same hole.

**Fix.** `godebug multipathtcp=0` in `go.mod`, which covers every listener, also later ones.

**Test.** `TestNoPortOfTheProgramSpeaksMultipathTCP`.

**Cost.** Such callers fall back to plain TCP.
