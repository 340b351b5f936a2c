# Recording

## The problem

A tutoring company records lessons, and these are children's. A recorder that a model wrote on the released Go client left 16 files that were not in step,
after three people, one failover and one breakout. The goals were: no decoding, at most 5 s lost to any death, nothing replaceable, sound and picture within 80 ms, and 100 lessons of two on a core.

## Segments

A recorder's death may take its disk too. So what is not in the archive within a few seconds counts as lost, and 5 s must also hold the successor's start and a keyframe.

| Option | Verdict |
| --- | --- |
| Long segments, appended to on a local disk | It survives the process and not the machine. |
| Segments that each begin with a keyframe, as in HLS | A keyframe every 2 s, paid for by every viewer on every link. |
| One file of all tracks for each 2 s | A quarter of the requests. But reading the manifest means opening every file, and a track that changes codec needs a new header in the middle. |
| A file for each track and 2 s, which may need the one before | Chosen. It is 7,200 requests an hour for a lesson of two, about 4 cents at a price of $5 a million. |

A missing file then spoils its video until the next keyframe, and a browser may send none for minutes. So the recorder asks for one when a file was not kept, and after a minute without any.

The files are WebM, through ebml-go, since it has all three codecs and ffmpeg reads it from a pipe.

## No stored manifest

Nothing may be replaced, so a stored manifest would be a second stream of files, and after a crash the two would disagree. A dead recorder also cannot write down its own gap.
So each segment's name holds its times, and the manifest is computed from a listing. Only changes of the roster and the connection are stored, to give each gap a cause.

My first version called a failover `loss`. It looked for the time in which the recorder was disconnected, and with a warm standby that is under a millisecond.

## The spool

Writing every file through the disk would have been one path. It also syncs 40 MB a second for nothing while the archive is well. A file goes straight to the archive, and to the
disk if that fails or takes a second. A name is never used twice, so "it exists" is the answer to a repeat whose first answer was lost.

An erasure could be undone by a spool that empties later. `Erase` leaves a dated note first. A spool reads it before and after each batch, and removes what is older.
In a bucket that keeps versions, a plain delete only hides a file, so each version is named.

## Sharing the lessons

| Option | Verdict |
| --- | --- |
| Recorders watch the store, and take leases there | Further writes for each lesson, and the cluster's own keys on each recorder. |
| Rooms are hashed over a list of recorders | It needs a second failure detector, and a recorder can be alive and yet not reach one relay. |
| Each recorder asks each relay, four times a second | Chosen. The owner already knows whether it hears a recorder. It offers a lesson after 1 s of silence, and to one recorder each 2 s. If two come, the rule for a member's devices keeps the later. |

A recorder that can store nothing leaves its lessons. It also tells the relays of files that wait. So the relays' gauges cover every cause, and recorders need no metrics of their own.

No change waits for a recorder to leave a former owner, since it publishes nothing. One that shared a dead relay's machine would have kept every mute in its rooms pending.

`recording.ready` must outlive the recorder, and the room. So its debt is a mark in the archive, which any recorder may settle once the cluster says that the take is over and that nobody holds it.

`--keep-days` is off by default, because it deletes what cannot be replaced.

## Takes

Outside tests found a dozen ways in which `recording.ready` came early, once for two lessons, or never. Each came of announcing a room, which has no end, by the knowledge of one recorder.
A take has an end. The store sets it in the write that ends the lesson or clears `record`, under a key that outlives the room. Its start names its mark, its folders and its event.
An older recorder reads such a mark as one of its own, and so gives the event the same ID.

Who knows that all of a take's files are stored? These options were reasoned about, and only the last was built.

| Option | Verdict |
| --- | --- |
| Wait for each session's last note | A dead recorder never writes it. |
| A seal in each folder, and another's seal once the holder is silent | A recorder that never reached the archive has no folder there, so nobody waits for it. |
| Each recorder tells each relay which takes it holds | Chosen. It needs no write, and the same report feeds the alert. A relay that has just started or woken says "held" for 6 s. |

A recorder that is cut off from everything cannot be told from a dead one. So the closing note counts the segments, and a later count that is higher gives a second event.

A first plan began a new folder after an erasure, and voided the old one. That loses all of an outage in which the erasure went unnoticed, so each file goes by its own capture time.
The look for an erasure is one listing for each lesson and 2 s, which adds a quarter to a pair's requests. One after each file would have doubled them.

`TestRecordingsMatchAModelThroughFaults` plays two real services in virtual time, through outages, hung writes, crashes, rolling restarts and erasures. It compares the archive with a list of the captured frames at each event, and at rest.

## Who has been told

That the relay has sent a roster proves nothing: an earlier SDK ignores the field, and a stalled socket never delivers it. So a client adds `told` to its state, which the standbys get as they do a mute.
The relay hides everyone else from the recorder, and the recorder checks again. Whether the page then draws a sign, only its author can ensure.

## Export

One ffmpeg with a filter graph over all tracks was the obvious way. But a browser changes a camera's size as its link changes, which restarts the whole graph, and a change between VP8 and AV1 is not possible within an input.
So each stretch of one format has a decoder of its own, Go copies the tiles together, and one encoder takes the result. No picture is stored between them.

ffmpeg's mixer counts samples and ignores times. Each microphone is first made unbroken, by adding silent Opus packets and leaving out overlaps, which needs no decoding.

## Lip sync

The test's pages flash and beep in one timer callback, and the exported file is searched for both. These are the milliseconds by which the sound was late, over about 70 flashes a run.
About 35 of each range is the picture's own rate, in the page and again in the export.

| Step | Runs | Range |
| --- | --- | --- |
| Times from sender reports | 1, on 8 cores | 12 to 60 |
| Sound dated by its first sample. Chromium's reports tie a packet to when it is sent, 20 ms later. | 3 on 4 cores | −25 to 68 |
| The same | 1 on 4 cores | One person **115 to 163** from the failover on |
| A camera's reports believed only within 30 ms of its arrivals; the encoder's 6 ms taken off; sound corrected at 20 ms and not 30 | 8 on 4 cores | −52 to 55 in six. One had all three people at −48 to **−155** for 3 s, and one had a single flash at **−95**. |
| A camera follows sound that slips, within 0.4 s. The test's measure changed too: see below. | 8 on 4 cores | −23 to 58, over 546 flashes |

I had assumed that sender reports are the truth, since browsers play by them. The bad run had one good flash, just after the second recorder began, when it had no report yet and went by arrivals.
That matches [what the relay found](cover.md) of Chromium: after a hiccup an encoding may stay 150 ms out. The relay's remedy is used here too. Its price is that a camera
whose quickest frame truly takes more than 30 ms longer than the sound is late by the rest. No real webcam has been measured.

The 3 s came to all three pages at once, so I take it for a stall of the browser, in which sound loses samples and its timestamps fall behind. That is an inference: the run's files were not kept.
The sound's last 0.2 to 0.4 s of arrivals now move the camera too. In virtual time that ends the error within half a second.

The single flash showed a fault of the test. An encoder skips frames under loss, and the first bright one then passed for a late picture. Flashes now fade, so that any frame of one tells when it began.
A flash within half a second of a stall that its page saw is left out, which was one to eight stalls a page in a run. So the last row cannot say what the change to the product gains by itself,
and sound and picture may be further apart for that half second.

Through the real commands on a busier machine, 3 of 20 runs had one camera 87 to 153 ms early for two flashes. A trace of one showed why: in a stall, the camera's timestamps fell
100 ms behind for good, and the quickest arrival is remembered for 2 to 4 s. A shorter memory is no cure, since the same traces had a dozen queues of that size that lasted over 0.7 s.
So the client reports such a leap once it is sure, the recorder notes it, and the export moves the frames that were already stored.

A later run failed by one flash at −92 ms, in a stall that two pages shared. The test had dated each stall by its end alone, so its margin began too late. It now takes the stall's start too.

On two cores, with the relays and three pages, the range was −410 to 942 in two runs. The pages skip frames and stall their own sound there, so the test judges this only on four.

## Cost

`BenchmarkLessonsOfTwo` records for 30 s on one core, its joins included.

| Sockets | Archive | Lessons | Share of the core | Media recorded |
| --- | --- | --- | --- | --- |
| A goroutine woken for each packet, as `client.Join` has | Directory | 25 | 34% | 99.8% |
| | Directory | 100 | 81%, 85% | **77%, 84%** |
| Read in batches, every 20 ms | Directory | 25 | 20% | 99.1% |
| | Directory | 100 | 60%, 62%, 69% | 99.5%, 99.6%, **97.4%** |
| | SeaweedFS on loopback | 100 | 59%, 61% | 99.6%, 99.1% |
| | The same, stopped for 8 s | 100 | 74% | 99.6% |
| | The same | 70 | 55% | 99.6% |

The join takes about 0.4%. The batched runs at 97.4% and 99.1% lost 1.2% and 0.6% in the middle of their tracks, and each also had a write that took over a second.
I suspected that spilling to the spool starves the sockets, but the run with a stopped archive lost 0.8 s in 12,000. Other work shared the machine and its disk, and [a pause of the recorder](bugs/recorder-loses-media-under-load.md) later proved to lose media in just this way.

Between the first two designs, clusters also began to be written with an unknown size, which spares ebml-go one copy. That was not measured by itself.

With a directory, the cost at 100 lessons is 31% making files, 17% decrypting and assembling, 15% reading sockets and 11% writing WebM.
