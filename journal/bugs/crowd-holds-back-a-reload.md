# Behind a crowd, a student who reloads stays out of a running lesson

**State:** fixed. A model found both cases at f56a07b1.

| When | How it showed | Cause |
| --- | --- | --- |
| The store has no quorum | Five or six of nine stayed `queued` for all 45 s. | A dial guessed its route once, from a member that was drawn at random and mostly dead. The line then held it, so no second dial came. |
| A rush on slow disks, and the token's first URL is not the owner's | They waited for 45 to 88 s. | A room that the node did not hold ranked as a new lesson, though the dial needed only a read. |

**Fix:** [every dial rides on the next read](../here-or-not-now.md), and a running lesson's write goes before any new one's. `Peek` asks each member in turn, and a dial guesses again whenever its call fails.
An owner without a store holds no dial for a running lesson, so the client makes another. The same mistake was at the door for processors and at a full line, and is mended there too.
All nine were then back in the outage, and within 7.6 s in the rush.

**Cost:** a dial that waits a second at the door reads one member once. In an outage, someone who is new to a running lesson dials its owner every few seconds.

**Tests:** `TestALoneSurvivorIsAskedEachTime`, `TestAReloadInARunningLessonWaitsBehindNoCrowd`, `TestADialThatWaitsWhenTheQuorumGoesIsSentToItsRunningLesson` and `TestALessonPassesTheDoorTogetherAndARunningOneGoesRoundTheCrowd`.
