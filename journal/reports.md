# Lesson reports

## The problem

A parent says that yesterday's lesson was bad at 16:20. Samples lived in the owner's memory, so they ended with a failover, the very event that one wants explained, and a minute after the lesson.
The relay also could not know whether a picture froze: 9 of 12 freezes that the operator's page once claimed were none.

The peak is 74,000 people, so 37,000 samples a second, and the store is its bottleneck. The goal was no further write there.

## Surviving a relay's death

| Option | Verdict |
| --- | --- |
| A file for each room every 10 s | 3,000 requests a second, or $54 an hour at $5 a million. With no archive, the file is on the dead machine. |
| Samples ride on the mirror to the room's standby | The mirror is sent only on a change. This would make it 375 calls a second for each relay, on the path that a failover needs. |
| The client keeps its history, and tells the next owner | It knows only its own side, and may lie or reload. |
| A relay sends all its new entries to one partner each second | Chosen: one call a second. The partner is the relay at the same place in the next zone. |

Only the last was built. The partner treats the entries as its own, and writes them if it is not told within a minute that they are in the archive. With no archive both write, which gives two disks.
Nothing is handed over at a failover. At first nothing was at a change of partner either, which [lost lessons](bugs/reports-lose-a-lesson-silently.md). A reader asks every relay and the archive, and keeps one sample for any time. That is 40 small calls for a rare read, in place of an index that somebody would have to write.

Two things to get right:

- The first version dropped entries while it had no partner. On real processes the first run lost both joins, which came a second after the relay's start.
- A relay that is cut off goes on sampling silence, and then sees a leave. Its entries are dropped from the member's arrival elsewhere on.

## `report.ready`

The obvious way is to store the event once the file is written, as `recording.ready` does. That is a write for each lesson, and a debt that must survive the writer.
But a read includes what is still in memory, so the report is ready when the lesson ends. The event is added beside `lesson.ended`, in the same write, and names a path of the API.

## Files

`rooms/ROOM/reports/` would have made erasing free. But expiry would then list every file of 30 days, tens of millions, and `recordings list` every room that ever had a lesson.
So the day comes first, a read lists 30 folders, and a relay's key can be kept away from recordings. Files are JSON in gzip, since every later release must read them.

## Cost

`BenchmarkFullRelay` plays half an hour of 925 pairs, with as many copies of a partner's, on one core of a busy machine. Its samples are random within a real link's ranges.
Untroubled samples are merged to 10 s as they come. "Lossy" lessons keep every sample, so the last row is also the cost without that merging.

| Lossy lessons | Heap, with samples as structs | Packed as varints | Share of a core, structs (1 run) | Packed (3 runs) | Disk for a person's hour |
| --- | --- | --- | --- | --- | --- |
| None | 127 MB | 21 MB | 1.1% | 1.1, 1.2, 1.1% | 20 KB |
| 30% | 164 MB | 27 MB | 1.6% | 1.5, 1.7, 1.3% | 44 KB |
| All | 251 MB | 41 MB | 2.3% | 3.4, 4.2, 4.2% | 98 KB |

I had estimated 50 MB for the first cell, and had forgotten a slice's spare capacity. The last three runs shared their cores with a build, so they do not show what packing costs.
The figures leave out TLS between the two relays.

## What the browser counts

Chromium's `freezeCount` is for each encoding, so it cannot know when the small one covers the large. The SDK watches the frames that each video element presents.
Screenshots of a real lesson of three, with `mobile15`, a cut link and a relay's death, showed two mistakes. An outage of 12 s read as 24 s, once for each video, so the count is now the time in which any picture stood still.
And it was blamed on a firewall, because a failed try to reconnect was the last incident before the page could report. A freeze now looks back over its own length for an outage or a move.

Switching a camera and a microphone off and on counted nothing. Neither did 16 s with the tiles out of view in Chromium. Firefox, on two crowded cores, counted 0.7 s soon after its tile left the view.

The diagnosis moved from the page to the API, so that the command and a backend get the same words. It runs on whole samples before they are thinned, which ended the incidents with no named cause in long lessons.
