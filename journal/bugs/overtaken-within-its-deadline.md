# A call that lay at a paused node undid a later change within its deadline

**State.** Fixed, for a call that has reached the node's machine.

**Found by.** The project's own reading of the guard against copies.

**How it showed.** An addition with a deadline lay unread at a paused node. Its caller repeated it elsewhere with a new deadline, as after a proxy's twin was answered `unavailable`, and then removed the member. The first copy added them again (1 of 1 on the programs of 4f52032, with `curl` and SIGSTOP).

**Cause.** Only calls with no deadline were refused for being overtaken. One with a deadline was refused only if its twin was on record, and a twin that is answered `unavailable` is not.

**Fix.** Any call is refused if a rival that arrived 50 ms or more after it is stored first. One with a deadline is dated by its arrival, so the age of its connection still does not count.

**Test.** `TestAnOvertakenCallUndoesNothingWithinItsDeadline` in `internal/control/api`.

**Cost.** Of two callers who change the same thing at about the same time, the earlier may get one `unavailable`. A model-run outside test counted such refusals of plain calls with deadlines: 1.4% with 3 writers of one budget, 23% with 24, and 10% with 7 writers of members beside a `PUT` of the room that changes nothing. 4f52032 refused none. That was one run, on busy cores.

**What failed.** Noting the twin cannot be the cure, since it is most often `unavailable` because nothing could be stored. A copy that is still on its way to the machine looks like a new call, so the manual says to wait for the deadline there too.
