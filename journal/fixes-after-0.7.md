# The first fixes after 0.7

The work began from [two refused hand-ins](saved-and-shelved.md) and a list of bugs that model-run testers had found in f56a07b1, each with a script. The row numbers are that list's.
Every tester named here is a model. Nothing ran on more than one machine, and no speed was measured.

## The known bugs

"Right" means that the row's scripts gave the right result once each after the fix, on a busy machine. The [known issues](../README.md#known-issues) list what is open.

| Row | Kind | State | Notes |
| --- | --- | --- | --- |
| 1.1 to 1.9 | Bills, events and reports | Right, with one script replaced. That one, of a late heartbeat, needs its bug to reach a verdict. Its replacement is wrong on 0.7 and right now. | [Lives](lives.md), [visits](visits.md), [the model](model-of-bills.md) |
| 2.1 to 2.5, 2.7 | Erasures, recordings, links, upgrades and settings | Right. Two scripts of restores needed the new step `holders forget unknown-holders`. | [One filter](one-filter.md), [disks and jobs](disks-and-jobs.md), [drafts](drafts-are-held.md), [videos](videos-as-a-cache.md) |
| 2.6 | Outside services' rules | Right, but for [a start beside a full etcd](bugs/full-etcd-stops-a-restart.md). | |
| 3.1 | Devices on the air | Right. | [One wish for each device](one-wish-for-each-device.md) |
| 3.2 | Lost messages | Right. | [Receipts](receipts.md) |
| 3.3 | What a stay hands out | The ghost is fixed. Android's crash is fixed by reading, with no phone. [Node.js's reused track](bugs/node-hears-one-child-as-another.md) is open. | |
| 3.4 | Programs and boards | [The board's greys](bugs/board-loses-light-greys.md) and [the greeting](bugs/greeting-loses-its-start.md) are open. The rest is right. | |
| 3.5 | The example, pages and the manual | The example's export is fixed. The faults of the operator's page, of the report's page and most of the manual's were not begun. | |
| 4.1 | Slow after a dip | Back within 32 s, where it was minutes or never. [The promised 8 s](bugs/schools-take-over-8-s-after-a-dip.md) is often missed. | [Limits that lapse](lapsing-limits.md) |
| 4.2, 4.3 | The peak and crowds | Open. Row 4.3 has tests that are expected to fail. | |
| 4.4 | The bench's false violations | Right. No run of the peak has confirmed that this explains its counts. | |

The model of bills does not pass 3,000 seeds: about one in 450 to 500 fails, such as 20213 and 20367. The holders' models pass 1,000, but have no links and no moves of the archive.

## The testers of the starting point

Three testers had d1aaae46 for an hour, and found 18 bugs.

| Part | Finds | What became of them |
| --- | --- | --- |
| [Clients against the promises](testers-after-0.7-promises.md) | 5 | Two are fixed. [A reload that outlasts an end](bugs/reload-outlasts-end.md) is fixed in part. [Two budgets](bugs/two-devices-have-two-budgets.md) and [a needless move](bugs/own-trouble-moves-a-room.md) are open. |
| [The upgrade and the operator's tools](testers-after-0.7-upgrade.md) | 6 | Five came with the refused work, and are fixed. [The SDK through a balancer](bugs/sdk-through-a-balancer.md) is open. One lead was not played again: Chromium froze for 3 to 11 s after a kill in a mixed cluster. |
| [Clients and connectors](testers-after-0.7-connectors.md) | 7 | All are fixed, but [a slow receiver](bugs/slow-receiver-drowns.md) only up to about 20 nodes. |

The refused work would have broken a plain rolling upgrade, and none of its own tests showed that. Only a tester who ran both releases' programs did.

## The testers of the fixes

Each group of fixes then had a tester of its own, who also mended what they found. Nobody has tested those mends.

| Fixes | Result |
| --- | --- |
| [Lives and stamps](testers-of-lives-and-stamps.md) | Four finds. One is fixed, two in part, and [a restore beside 0.7 that bills twice](bugs/restore-beside-release-0.7-bills-twice.md) is open. |
| [One filter](testers-of-one-filter.md) | Five finds, all fixed. |
| [Holders](testers-of-holders.md) | Three are fixed and five are open. One of those is ours: [a rollback to 0.7 loses drafts](bugs/rollback-loses-a-draft.md). |
| [Programs and busy hosts](testers-of-programs-and-busy-hosts.md) | Three finds, all fixed. |
| [Messages](testers-of-dated-messages.md) | Two are fixed. One was ours, and stays for clients of 0.7. |
| [Devices](testers-of-wishes.md) | One is fixed, and [a screen's sound under a lock](bugs/relay-passes-a-muted-members-screen-sound.md) is open. |
| [Limits that lapse](testers-of-lapsing-limits.md) | Two regressions of ours, both lessened and still open: [a tight school's sound](bugs/tight-school-floods-itself.md), and [slides behind a policer](bugs/probe-fools-a-policer.md). |

Every group's tester found something, and three found bugs that the fixes had brought.

## What became weaker

- A quick return to a snapshot that 0.7 handled is now [an expected failure](bugs/snapshot-reuses-bill-id.md). The rule that noticed it also split lessons at every short restart.
- The model of bills exempts time that it calls `Void`.
- A takeover that races both a change and a succession needs two writes, as `docs/promises.md` now says.
- [Several checks](busy-hosts.md#the-tests) keep their bounds, but give no verdict on a host that takes the CPU. No second reader has checked the last two so marked, of the crowd and of a client that gives up.

## Wrong guesses

- Three attempts to bound the webhooks under way by a window failed. [The last](variants/webhook-window.patch) is kept. [A fourth](bugs/slow-receiver-drowns.md) worked.
- The salvage test's failure under stolen time looked like a timing fault of the test. [The product lost data](bugs/salvage-misreads-its-log.md): 34 of 86 runs failed before the fix, and none of 20 after it.
- A failed seed of the cluster's simulation looked like noise from unrelated changes. It was [a real bug](bugs/shunned-standby-leaves-no-slack.md). Seeds 11 and 18 of 60 now count as restless, which is not traced.

## The cost

Against d1aaae46, the source without tests gained about 5,800 lines and lost 4,800, most of those with the shelved features. The changelog has the upgrade steps that the fixes need.

## Runs of the tests

| Run | Result |
| --- | --- |
| Half of three cores taken, on the packages that had changed first | 39 jobs passed and 3 failed: the client's moves, the Python example and a test's name in the journal. All are mended. |
| All of CI on 093c908c, at the lowest priority on a full machine | 7 jobs failed. Four are mended: the lint, the simulation's seed, the webhook's test and the journal's names. Two missed only checks of time. [A cover's step back](bugs/cover-steps-back.md#once-more) is open and not traced. |
| Half of ten cores taken, on the Go packages that had changed | The salvage and the crowd's test failed, and are mended. The audit had no verdict. The run was stopped before `internal/lab/control` had ended. |
| Half of three and of eight cores taken, on 14 jobs of Go and 8 of the SDK that had changed since | All passed. |
| Half of four cores taken, on `web/test/sdk.test.js` | Two cases of 0.7 failed, and are mended. One read a cap that falls by design, and one expected a post that a page must not make while its owner has no store. |
| All of CI on 8a01b658, on a quiet machine, in 18 minutes | 5,638 tests passed and one failed: the SDK named `navigator` where React Native may have none. That is mended. |

## Not done

- The known bugs' scripts were not all played on the starting point before the work was divided. Most were played there by whoever fixed them, but not those of rows 3.1 and 4.1.
- The scripts of earlier releases' bugs were not played again as a whole.
- Not every changed test has run with half of the CPU taken.
- Table 5, the bugs known before, was not begun.
- Whether the failure of `web/test/repair.test.js` in an earlier CI was row 4.1 is not confirmed.
