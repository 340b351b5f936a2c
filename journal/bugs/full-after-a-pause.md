# A paused node refused a lesson that had begun elsewhere

**State.** Fixed. A node of 38a3309 still refuses by its own rule, and erases the fact that a lesson has begun, which no later build can mend.

**Found by.** The simulator of the cluster.

**How it showed.** A final `full`, from a node that was paused between reading a new room and judging it.

**Cause.** The refusal rested on a record from before the pause.

**Fix.** A refusal that took over 0.3 s is judged again on a fresh record.

**Test.** `TestANodeThatWasPausedDoesNotRefuseALessonThatHasBegunMeanwhile` in `internal/control/cluster`.

**Cost.** One more read of the store for a slow refusal.

**What failed.** Nothing.
