# What one store carries, and whether the peak needs cells

## Problem

The rush, with the last hour's endings, is 810 whole lessons a second. The target is twice that, 1,700. The known figure was 760 to 990, but that was of 400 relays and 300,000 rooms. Nobody had measured the peak's own size.

## Method

`-bench Lessons -rooms 30000 -relays 40` on 32 AMD EPYC cores, in turn, three runs each. Each member was held to eight cores, and all three shared one disk. Steps lasted 4 or 5 s, and the wait for the first disk check was left out.
So no run met a compaction. The benchmark makes a call for each join, where a node's line shares calls once the store is slow.

| A change's p99 in ms, and failed calls | 1,140 a second | 1,488 | 1,700 | 1,942 |
| --- | --- | --- | --- | --- |
| Before | 53, 63, 41 | 510, 346, 355; 55, 0, 0 failed | 891, 907, 632; 179, 162, 59 failed | over 1,000; over 700 failed |
| **A hash table before the tree of keys (kept)** | 38, 35, 35 | 69, 71, 76 | 244, 195, 194 | 337, 364, 294 |
| The same, in a second benchmark | | 1,132, 61, 85; 241, 0, 0 failed | 846, 210, 221; 89, 0, 0 failed | 1,213, 814, 417; 301, 305, 0 failed |
| Also the watches in the background | | 70, 66, 56 | 191, 151, 119 | 389, 282, 249 |
| That, with `GOGC=400` for members and generator | | 55, 56, 48 | 131, 108, 91 | 477, 268, 213; 95, 0, 0 failed |

The host withheld 28 CPU-seconds from the second benchmark's first run, and under 7 from its others. A first benchmark lost 38 to 209 a run, and has no verdict: there five runs of six missed 100 ms even at 1,140.
With the stores in memory in place of the disk, the table gained one step in one run of three. So the disk is not the limit.

## Where the time goes

All three members, over 9 s at about 1,250 lessons a second. They used 3.7 cores each.

| Share of the CPU, % | Before | With the table |
| --- | --- | --- |
| Applying writes, which is one thread | 21 | 14 |
| gRPC: handlers, reads and writes | 36 | 37 |
| Raft: streams with gzip, its loop and the log | 20 | 22 |
| Sending to 80 watches, without gRPC's writes | 5 | 5 |
| bbolt's commits | 4 | 4 |
| The collector's workers; the scheduler | 4; 8 | 4; 8 |

The applying thread was 79% busy, and is now 49%. That puts its limit near 2,500 a second. [The table](applying-thread.md) had been dropped as unproved, beside 400 relays' watches.
A lesson still costs the members 8 ms in all, for about twelve calls, and 15% of that is system calls. So the next gain is from fewer calls, and not from etcd's settings.
The watches gained no step, so they stay out: the patch [`watches-in-the-background`](variants/watches-in-the-background.patch) has them.

## Decision

**The target is missed: one store carries 1,490 within 100 ms, which is 1.8 times the rush.** At 1,700 it failed no call on a quiet host, and changes took 200 ms.

**Cells are not worth building for 40 relays.** On 40 machines the leader used 1.2 cores while 1,850 people a second got in, with no lessons ending. What gave way was the relays' networks.
Cells are needed from about 2,500 joins a second, or 50 relays, for a margin of one half. These come first, since each is small:

1. Let a node's writes of different rooms share a transaction, as its joins do. Five of a lesson's calls are writes.
2. Let a room's first join read one member, since its write confirms the read.

## Fewer calls

A change now reads the restores' waits with its room, and compares them in its write. That saves two of a lesson's twelve calls. A token's read is a `Get`, which has three keys in place of four, and shares a call once two are under way.
The method is as above, with three runs in turn. The two changes were measured together.

| A change's p99 in ms, and failed calls | 1,488 a second | 1,700 | 1,942 | Members' ms a lesson, at 1,700 |
| --- | --- | --- | --- | --- |
| Before | 838, 129, 63; 114, 0, 0 | 612, 434, 167; 72, 59, 0 | 1,057, 791, 611; 326, 165, 28 | 8.9, 8.7, 7.9 |
| **Fewer calls (kept)** | 62, 131, 59 | 163, 285, 409 | 457, 663, 1,364; 0, 0, 242 | 8.1, 7.8, 8.1 |
| Also the watches in the background | 100, 209, 180 | 175, 275, 348 | 401, 1,156, 745; 0, 39, 0 | 7.7, 7.5, 7.4 |

**The target is still missed.** At 1,700 no call failed, where two runs of three had, but no run was within 100 ms. The host withheld 1 to 11 CPU-seconds from the first row's runs, and 23 to 90 from each pair of the others, so the gain is not shown beyond the noise.
The calls that went were the cheapest, since neither needed the quorum. The watches again gained no step. The benchmark's 40 relays are one process with one collector, and how much of the p99 is theirs is not known.

## A design for cells

A cell is a whole cluster of today, with its own store and the same keys. Nothing inside one changes.

| Part | Rule |
| --- | --- |
| Settings | `cells: a=https://a.example.com,b=…`, the same everywhere, and `cell: a`. The list is stored at the first start, and a node with another refuses to run. |
| Choice | An ID of the form `b.NAME` belongs to cell `b`, and any other to the first. So old rooms stay, a cell can be added, and no room is ever in two. The API's clients get a helper that picks the prefix by a hash. |
| Guard | A store refuses to create a room of another cell, in `planEdit`. |
| API | One handler before the routes sends a call with another cell's room there, by `httputil.ReverseProxy`, with its deadline and key. A dead cell gives `unavailable` for its rooms alone. |
| Joins | Tokens are made by the room's cell, so their URLs are right already. |
| Lists | The cursor gains the cell's name, and goes through them in order. A dead cell is named, as an unreadable room is. |
| Backups, recorders, relays, versions | One for each cell. The commands loop over `cells`. |
| Erasures | A job in each cell, done when all are. |
| Tests | Two cells carry 1.9 times one. With one stopped, the other's calls and lessons pass. |
