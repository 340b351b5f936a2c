# Freeing packets once they are confirmed

## Problem

History kept every packet for 460 ms, which was 250 to 290 MB of a full relay's memory. But a packet whose arrival a report has
confirmed is never resent: a later NACK for it is refused, and counts against the viewer's NACKs. Most are confirmed within 100 ms.

## Options

The mean history of `capacity`'s rooms, from `sim` on 160 streams for 30 s:

| KB a room | Pairs | Pairs with 8% loss | Fours | Eights | All 4,500 streams, MB |
| --- | --- | --- | --- | --- | --- |
| Until the age limit | 208 | 208 | 399 | 786 | 253 |
| Everything from the oldest packet that anyone is owed (4b52a53) | 95 | 175 | 352 | 786 | 163 |
| **Only the pages that hold one** (08c65fd) | 63 | 92 | 167 | 530 | **99** |

We expected the second row to give nearly all of the gain, and it gave a class nothing. When a report is lost, no word of its packets ever comes, so
they must be kept until the age limit. One of eight viewers has nearly always just lost one.

## What we chose

Every 50 ms a room lists what can still be sent, and frees every other page:

- for each viewer, the packets that are neither confirmed nor given up, and all from the first that no report has reached;
- for each stream, all from any packet at which a new view could start: a keyframe or the newest packet, while it is under 300 ms old, or a gap that may turn out to begin a keyframe.

The list is made afresh each time from the records that repair itself goes by. Reference counts would have needed a release on each path that ends a packet, and one that was missed would leak or free too soon.

Feedback cannot make this wrong. A viewer who confirms what it lacks was never resent that packet before either, and one who confirms nothing keeps its room's history at the old size.
A freed packet has no bytes, so it cannot be sent as another's. The relay decides exactly as before: `sim --counters` printed the same for ten scenarios, among them `lossy`, `storm`, `lying-client` and `patient-budget`.

The scan is about 1% of the time outside the kernel. Each shard keeps 2 MB of spare pages, and the rest go back to the collector.

## The records

The ring of sends was the next largest part of the heap, at 33 MB. Each entry held an interface value for its stream, so the collector also had to scan them all.
A one-byte index into a table of streams halves the entry to 16 bytes, and leaves it without a pointer (8b7478e).

## The whole relay

`capacity` for 15 s, on loopback and 12 cores of a quiet Zen 3 host, then peaked at 554, 532 and 535 MB with its store member. It passed each time, with 0.04% late frames.
On nine cores one run took 517 MB. About 305 MB is live, and the collector's headroom adds 75. Pages of 8 KB would save 6 MB more, and were not worth twice the pages.
