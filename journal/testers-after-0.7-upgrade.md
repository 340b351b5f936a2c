# The upgrade from f56a07b1, its rollback, and the operator's tools

This is a model's report on [the unlanded work](saved-and-shelved.md), before any fix. Its scripts are not in the project, and the promises' IDs are those of its own list. [The record of the fixes](fixes-after-0.7.md) says what became of each find.

A model ran unchanged programs as separate processes for 45 minutes, on three cores of a busy machine. Causes are from reading, and no fix was tried.

## Finds, worst first

Each has a page and a script of its name.

| Name | What happens | Wrong | Control | In f56a07b1 alone |
| --- | --- | --- | --- | --- |
| `new-standby-refuses-old-owner` | In a plain rolling upgrade, upgraded standbys refuse every mirror call of an owner of f56a07b1. If the students lose that relay, the lesson is silent for 11 s instead of under 1 s. | 8 of 8 runs had no ready standby, and 3 of 3 the silence | 0 of 7 | No |
| `upgrade-after-a-rebuild-loses-a-bill` | A cluster that was once rebuilt crashes, and is started with the newest code. Running lessons are billed 0 s, and for good if the backend then deletes the room. | 2 of 2 | 0 of 1 | No |
| `upgrade-after-a-rebuild` | On such a cluster, with no fault, attendance answers 503 from the first upgraded node until a minute or so after the last. | 2 of 2 | 0 of 1 | No |
| `upgrade-with-a-snapshot` | The newest code does not notice a return to a snapshot from f56a07b1's disks, and bills a lesson twice. | 3 of 5 | 0 of 5 | No |
| `rollback-with-a-snapshot` | A rollback that also returns to the snapshot from before the upgrade sends the running lesson under an old ID, so it is never billed. | 3 of 5 | 0 of 2 | No |
| `sdk-through-a-balancer` | While the releases are mixed, the SDK cannot be imported through a round-robin balancer. | 20 of 20 loads | 0 of 20 | Its own upgrade has it too |

The document camera was to be left out. But while it is there, a member list that is read from an upgraded node and written back through one of f56a07b1 gets 400, since `may_publish` has `document`. Check that its removal ends that, and that it keeps `denials` at three counts.

## What held

A checker of mine compared bills, attendance and recordings with what Go clients of both releases had heard. In the first two rows it also checked reports and silences. Each row ran once, with 23 to 35 lessons. `held-soak.sh` plays them.

- A rolling upgrade and its rollback, with kills and recorders of both releases.
- On the newest code: drains, a rotation of the token key, a forget and that relay's return, and backups and restores by both releases' commands.
- All nodes killed or stopped, and started with the other release, in both directions.
- A rebuild with books on the newest code. Also one from each release's disks into a cluster of the other.
- A rebuilt cluster of f56a07b1, upgraded with kills and one step back, where no room was deleted.
- A return to a snapshot on the newest code. Also two returns in a row, with a relay down for the first.

Three rounds of the `promises` rig ran with f56a07b1's Go client, and each restart drew its release at random. They had 1,197 clients, 33 faults and 864,000 checks.
They showed the first find, the 400 above, the known loss of messages in a lesson on two relays, and one event with the next booking, which is like known bug 1.7. The checks of bills and of acknowledged changes passed.

In Chromium, one member had each release's SDK through upgrades, kills and rollbacks. In five runs no send failed, and no message came out of order. In a sixth, the newest SDK's member never joined and no node logged a try. The rig had just changed the network under Chromium, which may explain it.

## Leads

- **Both pictures froze for over 3 s after an upgraded owner was killed, in four of those five runs:** 3.2, 5, 10.5 and 10.8 s. Every node was upgraded by then, and both standbys had restarted within 25 s. The takeover took under a second. The longest came with the cores swamped, and I had no time for a control, so it may be starvation. Run `lead-browsers-through-an-upgrade.sh` on idle cores, and then with f56a07b1 alone.
- By reading, f56a07b1 takes the newest code's handover for a claim, and a write of its own deletes it once the cluster has had a succession. That would undo a takeover that is being served. About 150 moves of busy rooms showed no epoch going back. Try slow disks, or cut the standby from the store just after it.
- By reading, a node of f56a07b1 drops `admitted`, `reopened`, `doubted` and `suspended` from any record that it writes. A rollback during a recovery would then lose the suspended lesson.
- By reading, an idle upgraded node notes another relay's heartbeat as its own. If a late heartbeat of f56a07b1 then overwrites that one, it would report lost history, and suspend running lessons.
- After a rollback, nothing removes the ledger or the store's remains, which hold members' IDs and metadata.
- With a snapshot from before the upgrade, attendance keeps only the snapshot's part of lessons that ended on f56a07b1. Their bills were right. The manual promises the last three days' visits with no such exception.
- Not run: the gateway, erasures and links in a mixed cluster, spools left by a dead recorder, a bucket, five members, certificates and API keys, and any added delay, since `tc` could not set that up here.
