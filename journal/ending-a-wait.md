# Only the operator ends the wait for a relay that may still run

## The problem

A change is acknowledged only when no relay can act against it. A dead relay and one that is cut off send the same packets, which is none, and lessons must outlive a lost quorum. So only somebody's word can end the wait.
The last release guessed that word, and each guess left a case in which a removed member kept media. Model-run tests on real processes showed them.

| The guess | What it missed |
| --- | --- |
| A backup lists every relay. | [One that registered later](bugs/relay-left-out-of-a-rebuild.md). |
| A relay of that name is heard, so it is back. | [A new machine with an old name](bugs/new-machine-with-an-old-name.md), and [an old relay that a snapshot lists](bugs/snapshot-ends-the-wait-for-old-relays.md) (3 runs of 3). |
| The same identity and a higher revision mean the same store. | A snapshot that has caught up. |
| A forget that names no process means the present one, unless that is young. | [A second repeat](bugs/late-forget.md). |
| This node hears nothing, so nobody does. | [A deaf node](bugs/deaf-node-forgets.md), and a relay that has lost the store, for which no peer vouches (3 of 3 each). |

## The rule

1. **A restore begins a wait, unless the store has the backup's mark.** It stands for every relay of the earlier store, known or not. Only the operator ends it.
2. **A forget ends a wait only if it names the process.** The command never looks that up, since it could find one that started after the operator had checked.
3. **A forget is announced in the relay's entry, and any node that hears the relay cancels it.** This only guards against a slip, as does asking at the backup's URLs.

`tools/model/recovery.pml` checks the first two, with calls that are late and repeated, and breaks without any one of eight safeguards.

## Choices within it

- **Each backup has its own wait,** named by a digest of its origin. With one wait for all, the late repeat of a word about one store would end the wait for another (`ONE_WAIT` in the model).
  The name lies in the list that the last release reads, so its nodes wait too, and print the same command.
- **Every first page of a backup leaves a mark.** Only the command used to ask for one. A program that restored its own store's pages would then have held up every change.
- **The store remembers which backups are settled.** Otherwise running a restore again, which the manual calls safe, would hold up a live cluster.
- **A copy without URLs replaces the original's entry,** so a trial does not settle the real file.
- **A forget with no process still drops a relay that nothing waits for,** so scaling down needs no more input.

## What was rejected

| Option | Why |
| --- | --- |
| Refuse a restore until the word is given | It needs no stored wait at all. But with one machine out of reach, the operator could start no lesson without lying. |
| A lease | A short one ends every lesson in an outage of the store. A long one must be waited out, and an old store that still runs renews either. |
| Fencing by clients | Those that matter may reach only the old relay. |
| New keys after a rebuild | Admitted clients need none, and heartbeats could no longer stop old relays. |
| Trust an unmarked backup of the same identity | It is the guess that a snapshot defeats. |

## What it costs

One flag for each rebuild, and a time pasted into a forget. A backup with no mark, restored into its own live store without the flag, makes every change pending until one more command.
A forget makes one more write, and every node pings that relay for a second.

The last release's command sends its pages of rooms without an origin, so at a newer node each page begins a wait. A run on a mixed cluster showed that. One shared wait for such pages would be kinder, but is `ONE_WAIT` again, so the changelog says to upgrade the command.

## Results

On real nodes in network namespaces, three runs each, and one run of each control:

| Fault | Before | After |
| --- | --- | --- |
| A store from a snapshot, a later backup, and an old relay that the new nodes hear | 204, and 250 packets in the next 5 s | `pending` |
| A forget at a deaf node, of a relay that two others hear | Forgotten | `relay_alive` |
| The same where the relay has lost the store | Forgotten | `relay_alive` |

With a snapshot that is newer than the backup, the removed member still got 250 packets (one run). That store has the mark, and is the copy that the promise assumes away.

The change removed 1,043 lines of source and added 755. About 350 fewer had been expected. Announcing a forget, the commands in refusals and the list of waits took the difference.

## What is left

[The assumptions](assumptions.md). And `--started none`, for a relay that rooms name and the registry does not, names no process. A late repeat of it could meet a later process only if that had itself been
dropped from the registry while it ran, took a lesson within the 5 s before it registered again, and then fell silent. The model leaves that call out.
