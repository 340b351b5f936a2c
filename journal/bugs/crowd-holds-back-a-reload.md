# Behind a crowd, a student who reloads stays out of a running lesson

**State:** open. A model found both cases at f56a07b1.

| When | How it showed | Cause |
| --- | --- | --- |
| The store has no quorum | Five or six of nine stayed `queued` for all 45 s. | A dial guesses its route once, from a member that is drawn at random and mostly dead. The line then holds it, so no second dial comes. |
| A rush on slow disks, and the token's first URL is not the owner's | They waited for 45 to 88 s. | A room that the node does not hold ranks as a new lesson, though the dial needs only a read. |

**Next:** whoever is in a running lesson passes the line. No fix has been tried.

**Tests:** `TestALoneSurvivorIsAskedEachTime` and `TestAReloadInARunningLessonWaitsBehindNoCrowd` are expected to fail.
