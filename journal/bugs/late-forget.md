# A late `relays forget` forgot the relay's next process

**State:** fixed by [one rule for all waits](../ending-a-wait.md). The patches below are those that it replaced.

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

**State:** fixed. The nodes' memory of tries has since given way to the rule in the next section.

A later model-run outside test cut the node off for 6 s in place of the pause. The first try ended as `unavailable`, the command repeated it, and the repeat read the start time anew. It forgot the next process (3 of 3).

**Fix:** the command makes one try, which holds with nodes of any release. For programs and earlier commands, a node remembers for five minutes which process an unfinished forget was about, and refuses the repeat once if the relay has another.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestAForgetNamesOnlyTheProcessThatItWasGiven` in `cmd/brightrelay`.

**Cost:** after `unavailable`, the operator runs the command again. A repeat at another node is a new forget, and the manual says so. A try is dated by its first read, so one that is held up before that, for at most its deadline of 12 s, is about the process that it then finds.

**What failed:** on paper, having the command read the start time and send it. Earlier nodes would ignore it, and earlier commands would not send it.

## The repeat at another node

**State:** fixed. A test had played it as expected to fail.

**Cause:** only the node that took the first try knew of it. No node knew of a try that a starting node had refused, or of a success whose answer was lost.

**Fix:** nothing rests on the first try. A call may name its process by `started`, which the command reads from the list of relays. One that names none is refused once
if the process is under five minutes old and the store knew its name before: by an entry, a deleted entry's fence, a room or a backup. The entry's `unmistaken` notes that refusal for all nodes.
Age goes by the process's date and by when the node saw it appear, so one wrong clock does not hide it.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestAForgetEndsAWaitOnlyIfItNamesTheLatestProcess` in `internal/node`.

**Cost:** a program that names no process, or an earlier release's command, gets one `relay_alive` for a relay that died within five minutes of a restart. So it does for any young process of an earlier release,
and for a new name whose fence a deleted room shares. A node reads the store once more as it starts, and the command lists the relays first. Each run of the command is a new word, so the operator checks again before the next.

**Limit:** a call that names no process is the same whether it is a repeat or a new word. So if the refusal's own answer is lost too, the next repeat passes. Refusing for all five minutes would close that,
and would leave every earlier program unable to forget such a relay meanwhile. `started` has no such limit.

**What failed:** on paper, storing each unfinished forget. A try is most often `unavailable` because its node cannot reach the store.

## The command's list came late

**State:** fixed. The last fix had brought it.

**How it showed:** a model-run outside test ran the command once, at a node that was paused for 4 s. Meanwhile the relay started, took a lesson and was cut off. It was forgotten, and a removed member kept sound and video (3 of 3). The command of 1fc6ab4 was refused.

**Cause:** the command reads `started` after the operator's word. So it named the next process, which also skipped the refusal for a young one.

**Fix:** the command names the process only if the list came within a second by its own stopwatch. Otherwise it names none, and the node refuses a young successor once. A stale list needs no rule, since it can only name an earlier process.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestAForgetNamesOnlyTheProcessThatItWasGiven` in `cmd/brightrelay`.

**Cost:** after a slow list, a relay that died within five minutes of a restart needs a second run. A process that starts within that second is still named, and is forgotten if it has fallen silent by the time that the node listens. Nodes of 1fc6ab4 and earlier have no such refusal.

**What failed:** on paper, comparing `started` with the command's own start, which needs two clocks to agree. Also failing on every slow list: over a slow link, the command could then never forget a relay.
