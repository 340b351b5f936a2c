# What the promise assumes, and why no design can do without it

Three open bugs had tests that were expected to fail for ever. Each is a pair of histories that give a node the same packets and need different answers.
A bug that cannot be fixed belongs in the promise, with a test of how far the harm goes. [The manual](../docs/promises.md#assumptions) states each once.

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

## A store that is copied, or a store of one on an old disk

- **The twins.** A store that has restarted, and a copy of its disk that starts elsewhere or later. Every byte is the same, so only something outside the disk can tell: two other members, a running node that has seen a later revision, or a later backup.
- **Rejected.** Waiting for every registered relay after each start of the store. A restart with one dead relay would then hold up every change, and a relay that registered after the copy would still be missed.
- **The bound.** The copy has everything from before it was made, and a later backup's mark gives it away. Three members outvote one old disk.
- **Tests.** `TestACopyOfAStoreKeepsItsOwnPastAndAnyLaterBackupShowsThatItIsOne` in `internal/node`, and `TestABadDiskAndALaggingMemberLoseNoWrite` in `internal/store` for three members. The model breaks with `SILENT_COPY`.

## The operator's word

[Ending a wait](ending-a-wait.md) has the argument. The model breaks with `FALSE_WORD`.
