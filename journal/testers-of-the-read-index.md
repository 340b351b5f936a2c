# Testing the read index, and the changes to backups, webhooks and links

A model that wrote none of these changes had half an hour for them. It found no stale read and no lost change.

## Found

- [Beside slow disks, nodes that write through a follower refuse many changes](bugs/slow-disks-refuse-writes-through-a-follower.md). Its mend was later undone.
- [A room whose webhooks hung held up other rooms'](bugs/hanging-room-fills-the-webhook-window.md)
- [A paused download could get more of an erased video](bugs/paused-download-outlasts-an-erasure.md)

## The audit

Each round had three lessons, and the first of those fixes.

| Seed | Faults | Result |
| --- | --- | --- |
| 9101 | Three members. The leader is paused and wakes into a cut, is cut from the store, and has its member paused. | Passed |
| 9102 | Five. The leader and another are cut off, a disk is emptied beside a paused leader, and removals race an owner's death and its old disk. | Passed |
| 9103 | Removals race an owner's pause. The leader hears nobody, and then has a full disk. | Passed |
| 9104 to 9106 | Drawn | Two passed. One had no violation, but the audit was stalled. |
| 9111, 9112 | Three and five members, of which one and two run 0.7. Pauses, cuts, and empty and old disks. | One violation of `muted` each, and no other |

Both violations were on relays of 0.7, which lets a screen's sound through a lock of the microphone. Judged by that release's rule, the records have none. The audit was stalled in 9112.

## Other trials

| What | Result |
| --- | --- |
| A restore of 2,600 rooms, with bad ones on both sides of pages' ends, 700 in a row, repeated IDs and `null` | The same 1,889 rooms as with 57ca6be4. The messages were the same in two of four runs, and in a third as sets. In the first they differed by one line, which was not kept. |
| The export's tests, with `vmsplice` refused or interrupted by `strace` | Passed |

## Only read

- The read index's argument holds, also with the fence and the recovery of disks. The index's check of a record's place, the gathered watch and the start beside a full etcd showed no fault.
- The early question to an owner changes only when it answers. The condition is the same.
- `TestAMemberStartsBetweenTwoThatCannotReachEachOther` still tests what it did. Its cut stops raft and the question alike, so the two have no quorum without the third, as before. No test with real members cuts raft and lets the question through.

## Not tried

Frozen disks under the real programs, and damaged attendance in a real backup, which only its unit test covers. A backup's shared read of attendance is bounded in pages, and not in bytes, so very large lessons on a slow store are a lead.
