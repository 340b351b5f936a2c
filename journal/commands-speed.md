# The speed of backups, downloads and erasures

[The first timing](export-speed.md#the-other-commands) left four gaps. Unless a row says otherwise, three nodes and the command shared two cores of a crowded Xeon, and each figure is one run or the range of a few.
"Pairs" are 30,000 rooms with one lesson each, in 25 MB. "A term" is 4,000 rooms with 0 to 1,300 lessons, few of them with many, in 26 MB.

`BenchmarkCommands` of `lab/control` ran with 20,000 rooms on eight cores of a quiet EPYC, three times in turn. The later build has other work in it too.

| Seconds | 57ca6be4 | d1eb760c |
| --- | --- | --- |
| `backup` | 5.4, 6.1, 6.6 | 2.0, 2.2, 2.2 |
| `restore` | 4.5, 4.7, 5.1 | 4.7, 4.9, 5.0 |
| `rooms list` | 1.8, 1.8, 2.2 | 1.5, 1.8, 1.9 |

## Backup

It made one call to the store for each room that had had a lesson, 16 at once. At the peak that was 64 s.
Rooms now share a transaction, up to 126 pages of attendance, with eight of those at once. A page of the backup lists its rooms in two steps where it took five, since the first shows how large they are.

| | Before | After | The limit |
| --- | --- | --- | --- |
| Pairs | 10.6 to 18.7 s | 3.2 to 6.0 s | About 2 s of JSON on one core |
| A term | 2.6 to 3.2 s | 1.5 to 1.7 s | About 1 s |
| Pairs and 12,000 batches of events, with an etcd that is 30 ms away | 107 s | 23 s | About 4 s, with one trip for each 1,000 records |

The rooms and events in the files were the same.

**Not chosen:** one range over the attendance of a run of rooms. The pages of `a` sort after those of `a-1`, so that range may hold any number of other rooms'.

**What stands in the way:** a page still makes about 15 trips one after another. Most of them prove which store has answered. Pages of 8 MiB would halve the trips, and make each call four times as heavy for a relay that carries lessons.

## Restore

It held the file's text three times, and each decoded room three times. It now decodes 500 rooms at a time, from the one copy. A file with no origin is decoded once more at the start, to name it.

| The command's peak memory, of which 36 MB is the program | Before | With no copies of the text | And decoded as they are sent |
| --- | --- | --- | --- |
| Pairs | 306 to 329 MB | 238 MB | 123 MB |
| A term | 183 to 206 MB | 166 MB | 143 MB |

A `backup` that replaces a file fell from 148 to 119 MB. The restored rooms were the same, but for what a restore draws anew.
On two cores the time fell from 12.0 and 16.4 s to 9.8 and 13.6 s, and on eight it did not. It is the CPU of the command and of three members, with no peak in the profile. Pages go one at a time, since a room's parts must come in order.

`rooms list` takes 2.5 s for the pairs, of which 2.1 s is CPU: decoding records, and hashing each member's `version`. It is unchanged.

## A link's download

Each piece of 2 MiB was asked for when the last had been sent. Up to eight are now read ahead, by how much longer the archive takes for one than the reader does. So a seek or a slow player reads none ahead.
200 MiB from a bucket that is 25 ms away took 1.4 s, where the first timing had 4.0. Of that, about 0.6 s is listing the lesson's 6,100 files, and a directory takes 0.2 s in all.

**Cost:** up to 64 MiB more memory in a recorder, for all downloads together.

**What failed:** one more piece for each that the reader had to wait for, and one fewer when all were ready. Pieces that are asked for together come together, so it never passed one.

## Erasures

These are unchanged, and were timed again after their rewrite. The first four rows are with a directory.

| | At first | After 10,000 erasures |
| --- | --- | --- |
| An erasure, until it is `done` | 0.21 to 0.29 s | 0.24 to 0.30 s |
| A new recorder's first link, from its start | 0.15 s | 0.14 s |
| Applying those 10,000, from a restore | | 34 s |
| `POST /v1/erasures`, from eight callers | 38 a second | |
| A member of a 50-minute lesson in the bucket | 9.3 s, in 591 requests | |
| An expiry of that lesson and 100 tiny ones | 4.7 s, in 1,230 requests | |

In another run that member took 10.9 s. About 6 s of it was the server's own time, on those same cores, for 13 pages of versions and three deletions of 1,000 files, one after another. Most of the requests rewrite the lesson's 100 notes.
Of the expiry's requests, 1,123 are listings: 11 for each lesson, where two might do. That is the next to mend.

## Stored webhooks

One node delivers the events of rooms that have no owner. It sent 250,000 in 43 s, and used a whole core of the two. With 200 ms to the store, 60,000 took 50 s, since a page of 1,000 batches was dropped in eight writes, one after another.
The writes now go at once, which took that to 34 s. The half second between pages now includes the store's time, which took it to 28 s. The bodies were the same, and none came twice.
This may be why events fell behind at the turn of the hour, but that run was not repeated. A page still takes about ten trips to the store.
