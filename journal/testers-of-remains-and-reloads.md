# A model tested deleted rooms' bills, reads in a recovery, and messages

A model that had written none of it tested 76593bc9, with three nodes and Go clients as separate processes, on four crowded cores.

## Finds

| Find | Cause | Result |
| --- | --- | --- |
| After a return to a snapshot, `attendance` answered 200 with no visits for a moment, in 6 starts of 6. | The API answers before the node has compared its disk with the store. | Such a read waits. None in 6 starts. |
| After a recovery was over, each added relay made those reads answer 503 for about 2 s. One that was killed in its start did so until the run ended, a minute later. | A return is never forgotten, and a relay with no heartbeat counted as awaited. | One that started since, and has no heartbeat, holds up no read. None in one run of both. |
| A page that reloaded at an owner with no store missed up to 1.6 s of confirmed messages after the move, in 5 of 6 such moves. 0.6 does too. | [It passed for a first join.](bugs/reload-before-move-loses-messages.md#again) | None is lost in silence, in 8 moves. |
| A rebuild left a finished lesson's late time in no bill. | A backup adds it with events off. | [It is billed as the store would.](bugs/rebuild-leaves-late-time-unbilled.md) |

## What was right

- **Deleted rooms.** An owner was cut off with its members for 30 s or more. Its rooms were kept, deleted, made anew, restored, restored and deleted again, or erased and deleted. It returned alive, restarted, or restarted after it was forgotten.
  In five runs of six rooms, no second was lost or billed twice, and no ID had two bodies. One run began with a rolling upgrade from 0.6, one let the rooms expire, and one ended with a return to a snapshot from before the late bills. Load had moved 7 of the 30 rooms before the cut.
- **Messages.** Four runs sent 50,000 through 38 kills, pauses, cuts and partitions, with reloads and admissions near each. Three had clients of 0.6, and one had such a node. Two had the fixes above. None came twice or out of order, or reached someone who waited.
  Those who followed 6 s apart from a former owner lost none of each other's, unless the next owner ran 0.6.
- No test that changed with these fixes is weaker. The expected failure of a reload became a plain test, and the tests of comings moved unchanged.

## Leads

- Once, a client's messages stood still both ways for 9 s while it was connected, with the machine's load near 200. A page that loaded meanwhile got them. The cause is unknown.
- Not tried: a browser, the sweep of `remains/` after three days, and a deletion before the version is raised.
