# What the promise assumes, and why no design can do without it

Several open bugs had tests that were expected to fail for ever. Each is a pair of histories that give a node the same packets and need different answers.
A bug that cannot be fixed belongs in the promise, with a test of how far the harm goes. [The manual](../docs/promises.md#assumptions) states each once.
Each keeps its test that is expected to fail, which shows that the assumption is still needed. To refute an argument, name one input in which its twins differ.

## Clients that all lie

- **The twins.** A relay has crashed and its clients have moved. Or it is cut off, and they only say that they have moved. The cluster must acknowledge in the first case, or no member could be removed after a lost machine without an operator.
- **The relay cannot act either.** To it, being cut off looks like a lost quorum, through which lessons must go on.
- **The bound.** One honest client keeps the change pending. Liars get only each other's media, which they could send without any relay. The relay admits nobody, since that takes a write.
- **Test.** `TestClientsThatAllLieKeepOnlyTheirSessionsOnTheCutOffRelayAndOnlyWhileItIsCutOff` in `internal/node`. The model's `LIAR` searches cover one liar.

## A call with no answer and no deadline

- **The twins.** A call that a proxy or a kernel held, and a new call with the same text. The order is linearizable, since a call with no answer never ends.
- **Rejected.** Requiring a deadline, a nonce or `If-Match` closes it, and breaks every documented `curl`. An idempotency key does not help, since the held call is the first copy.
- **The bound.** A deadline rules it out. Without one it [undoes a recent removal only if it is repeated](bugs/held-call-without-deadline.md), and revives no token.
- **Tests.** `TestACallThatWasHeldBeforeItsConnectionUndoesNothingIfItHasADeadline` and `TestAHeldCallWithNoDeadlineIsRefusedAndItsRepeatRevivesNoToken` in `internal/control/api`.

## A list of members with no versions

- **The twins.** A backend removes Ann and then lists her, to revoke her tokens. Or one part of it removes her, while another writes back a list that it read before. The calls are the same bytes in the same order, and the caller asked for each.
- **Rejected.** Refusing a bare list after a removal stops the first backend, which follows the manual. It [was tried](bugs/stale-list-undoes-a-change.md), and no retry could help.
- **The bound.** Both API clients return each member's `version`, and a list that keeps them gets `stale`. A tutor's removal, of which the backend knows nothing, is safe for five minutes even from a bare list. No revoked token comes back.
- **Test.** `TestMembersThatAreWrittenBackUndoNothing` in `internal/control/api`.

## One clock that is ahead

- **The twins.** A year has passed since the last recording. Or none has, and the clock is a year ahead. A command that starts then, with no cluster and the archive on its own disk, reads the same files and the same time. It must delete in the first case and not in the second. A lone node's first token is alike.
- **What tells them apart, and is used.** A second node, the clock of a bucket or a file server, and the store's running time. So nodes and recorders never delete by one clock's jump.
- **Rejected.** Going by the newest file keeps a school's last recordings for ever. Refusing to run with no time service does the same, on any machine without one. Uptime shows nothing after a boot.
- **The bound.** Only `recordings expire`, with no `--url`, on its machine's own disk. A wrongly dated token works at the node that signed it.
- **Tests.** `TestAnExpiryGoesByItsArchivesClockToo` in `cmd/brightrelay`, and `TestAClockThatWasSetForwardProvesNothingForASpan` in `internal/store`.

## A lone node that was switched off

- **The twins.** The machine was off for a day. Or it rebooted at once, with its clock a day ahead. With no time service, the disk and every reading are the same. Deleting on time in the first case is deleting early in the second.
- **The choice.** An early deletion cannot be undone, so the node counts only the time that it can prove.
- **The bound.** It is late by the time for which its machine was off, and never early. A stop within one boot counts, by the kernel's uptime. A time service or a second node ends the delay.
- **Test.** `TestALoneNodesStopCountsWhileItsMachineRuns` in `internal/store`.

## A store that is copied, or a store of one on an old disk

- **The twins.** A store that has restarted, and a copy of its disk that starts elsewhere or later. Every byte is the same, so only something outside the disk can tell: two other members, a running node that has seen a later revision, or a later backup.
- **Rejected.** Waiting for every registered relay after each start of the store. A restart with one dead relay would then hold up every change, and a relay that registered after the copy would still be missed.
- **The bound.** The copy has everything from before it was made, and a later backup's mark gives it away. Three members outvote one old disk.
- **Tests.** `TestACopyOfAStoreKeepsItsOwnPastAndAnyLaterBackupShowsThatItIsOne` in `internal/node`, and `TestABadDiskAndALaggingMemberLoseNoWrite` in `internal/store` for three members. The model breaks with `SILENT_COPY`.

## The operator's word

[Ending a wait](ending-a-wait.md) has the argument. The model breaks with `FALSE_WORD`.

## A place that the cluster does not know

A model tester checked these arguments, and [narrowed the last](testers-of-erasures.md#the-assumptions).

- **The twins.** A copy exists, or it does not. Version 0.5 left no record of its archives in any store or other archive, and a disk that was forgotten is one that the operator called wiped. No node gets a different byte.
- **A clone.** A volume was unmounted and mounted again. Or it was cloned, and the clone mounted in its place. The device's number changes in both. Likewise a spool's disk has moved to another machine, or has been copied there.
- **What tells them apart, and is used.** A copy of an archive's files has other inodes. An empty spool that turns up under another host name gets another ID, so machines from one image do not confirm for each other.
- **The bound.** A disk that returns applies what it has missed, and no reader shows what the archive's notes void.

## Reports that do not fit

- **No design keeps more than the disks hold.** It can only choose between the oldest and the newest, and the newest are those that people ask about. They go only once no node has space.
- **The bound.** `ReportsNotKept` fires, and a report names the days. `TestAReportNamesTheDaysThatAFullDiskHasRemoved` in `internal/egress/report`.

## Bills, once every copy is gone

A model that did not build the books checked these four arguments. [Its runs](testers-of-books.md) showed the first two bounds on real processes.

- **A backup from mid-lesson.** A cluster that died at the backup and one that finished the lesson leave the same file, and the first needs its bill. The repeat has the same ID, is marked, and is never too long. [More](bugs/restore-shortens-bill.md).
- **No store and no disk.** A lesson that ran on and one that ended with the quorum leave the same bytes. Signed receipts in the clients would not help those who have left. One standby's disk is enough. [More](bugs/stop-ends-a-visit-as-exact.md).
- **An event with no sound copy.** A batch that held one bill then looks like one that held another. Bills are made again from the visits while the room exists. [More](bugs/damaged-backlog-batch.md).
- **A snapshot that no disk shows.** It looks like a plain restart. Unlike the other three, this one can be closed, but only by splitting the lesson, its recording and its bill at every restart of all nodes. No design gives both.
  The case needs a snapshot, the lesson's end, a stop, the return and a start, all within 15 s. [More](bugs/snapshot-reuses-bill-id.md).
  It is one case of a wider one, [a return that no running node can see](rollbacks.md#a-node-that-cannot-see-the-return), which is left only if every disk has gone back too.
