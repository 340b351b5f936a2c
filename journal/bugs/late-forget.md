# A late `relays forget` forgot the relay's next process

**State:** fixed for the command, and for a repeat at the same node. Open for a program's repeat at another node, which `TestTheRepeatOfAForgetAtAnotherNodeIsAboutTheSameProcess` plays as expected to fail. Keeping the unfinished forget in the store was not tried.

**Found by:** a model-run outside test of the core.

**How it showed:** a relay was off, and the node that took `relays forget` was paused in the second for which it listens. The relay came back, took a lesson and was cut off. The node went on, and forgot it.
A removal then got 204, and the member still had sound and video 6 s later. With no cut, the forget undid a later drain.

**Cause:** `Forget` listened once, and then wrote by the relay's name alone.

**Fix:** a forget is about one process. It reads the relay's rooms, and then checks that the registry still has the start time that it found silent. It changes a room only as that was before this check, and looks again at any that has changed since.
The entry is deleted under the same condition. Otherwise the answer is `relay_alive`.

**Test:** `TestARelayThatStartsAgainDuringAForgetIsStillAwaited` in `internal/node`.

**Cost:** one more read of the registry. A relay whose rooms change during five passes in a row gets `unavailable`, and the command repeats the call.

**What failed:** nothing was built in vain. A time limit on the call would have left the command's 12 s open.

## The repeat

**State:** fixed for the command, and for a program that repeats at the same node.

A later model-run outside test cut the node off for 6 s in place of the pause. The first try ended as `unavailable`, the command repeated it, and the repeat read the start time anew. It forgot the next process (3 of 3).

**Fix:** the command makes one try, which holds with nodes of any release. For programs and earlier commands, a node remembers for five minutes which process an unfinished forget was about, and refuses the repeat once if the relay has another.

**Test:** `TestTheCommandDoesNotRepeatAForget` in `cmd/brightrelay`, and `TestTheRepeatOfAForgetIsAboutTheSameProcess` in `internal/node`.

**Cost:** after `unavailable`, the operator runs the command again. A repeat at another node is a new forget, and the manual says so. A try is dated by its first read, so one that is held up before that, for at most its deadline of 12 s, is about the process that it then finds.

**What failed:** on paper, having the command read the start time and send it. Earlier nodes would ignore it, and earlier commands would not send it.
