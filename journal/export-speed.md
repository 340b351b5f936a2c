# The export's speed, and each command's

An hour of two cameras took 22 to 33 minutes on two cores, by the machine. The target was 6. **It now takes 13, so the target is missed.** Eight cores take 5.

## Where the time went

These are milliseconds of CPU for each picture of the export, by `perf`, on two cores of a crowded Xeon. The cameras were a real face at 720p with sensor noise, in VP8 at 1.5 Mbit/s. Six minutes allow 6.7.

| | Before | After | The least that I found |
| --- | --- | --- | --- |
| Decoding two cameras, and 0.7 of sound | 6.4 | 5.3 | 5.3, and 10.6 with AV1 at 900 kbit/s |
| Scaling them | 2.8 | 1.5 | 1.3, a little softer |
| x264 | 21 | 8.1 | 7.5, with a file 60% larger |
| Pipes, copies and starting decoders | 6 | 4.5 | About 1, in one process |

So decoding alone takes most of the allowance in VP8, and more than all of it in AV1. No design that decodes reaches 6 minutes on these cores.
A copy will not do: two tiles are one picture only after decoding, and many iPhones play no AV1. One H.264 camera by itself could be copied, but a lesson seldom has only that, and the picture's size is fixed.

## The encoder

One thread, 280 pictures of two faces, in one run each. The times include 0.5 ms of reading, and waver by a tenth.

| x264 | ms a picture | kbit/s | PSNR | SSIM |
| --- | --- | --- | --- | --- |
| `veryfast`, CRF 23, as before | 21.2 | 487 | 42.5 | 0.980 |
| `superfast` | 14.8 | 1,243 | 44.3 | 0.985 |
| `ultrafast` | 9.8 | 3,141 | 44.1 | 0.980 |
| That with CABAC, deblocking, 8 by 8 transforms and a fixed quantiser of 25 | 7.5 | 1,077 | 42.3 | 0.977 |
| That with three B-frames | 8.1 | 665 | 42.4 | 0.978 |
| That with `subme=1` and no pyramid. Chosen. | 9.1 | 598 | 42.5 | 0.979 |

A model compared stills of the faces and of 14-pixel text, and saw no difference. The text's PSNR rose from 38.5 to 44.1 dB. Nobody has watched the motion.
Chromium and Firefox played and sought both kinds of file, with still stretches in them. Safari was not tried. The MP4 is High profile, level 4.0.

**Cost:** the file is a fifth larger for faces, and 80% larger for a busy test pattern.

## What each change gains

| Change | By itself |
| --- | --- |
| The encoder's settings, with AAC's quick coder | 33 to 20 s of CPU for 30 s. The coder's share is 0.5 ms a picture. |
| One thread for each decoder, where cores are few | 7% of the CPU with AV1, and about as much with VP8 |
| Cameras scaled by area | 0.9 ms a picture. It is 53 dB from Lanczos, where bicubic is 57. Screens keep bicubic. |
| Pictures that repeat are left out, down to five a second | With no cameras, most of the gain below. Nothing with them. |
| Decoders start early, and keep eight pictures ready | 17% of the time on four cores, and 7% on two, in two runs and one |
| Pipes of 1 MiB | 9.0–10.3 to 5.0–5.2 minutes on eight cores, and 13.1–15.5 to 12.6–13.5 on two |

**A wrong guess:** I first dropped the wide pipes, since a profile on two busy cores showed no less CPU. Their gain is in waiting, which only idle cores show.

**A trap:** with pictures left out, ffmpeg's own conversion to a steady rate showed each change one picture early. So a still is sent once more just before it changes. A camera of 15 pictures a second therefore gains nothing.

`BenchmarkExport`, in minutes for an hour, on a quiet EPYC, over three runs in turn. It has the test pattern, and a loss in each camera every 10 s. "After" is without the wide pipes.

| Lesson | Cores | Before | After |
| --- | --- | --- | --- |
| Two cameras in VP8 | 2 | 29.9 to 32.7 | 15.3 to 16.5 |
| In AV1 | 2 | 28.7 to 30.5 | 16.6 to 17.9 |
| In AV1 | 8 | 16.5 to 17.5 | 9.1 to 10.0 |
| Those and slides | 2 | 25.9 to 28.0 | 15.4 to 16.8 |
| Slides alone | 2 | 16.7 to 19.4 | 5.3 to 6.1 |
| Sound alone | 2 | 11.4 to 13.3 | 2.5 to 2.6 |
| Eight cameras | 8 | 28.4 to 31.5 | 13.6 to 15.9 |

That machine was a tenth quicker in the runs of the wide pipes. WebM's encoder is unchanged, and took 22 minutes where it had taken 25.
With the real face, through the command on the Xeon and also without the wide pipes, 30 s took 9.3 to 9.8 s in VP8 and 12.0 to 13.0 s in AV1. Version 0.6 took 9.6 to 10.2 and 12.9 to 13.2 s, for a third of the pixels.

## Not built

- **A picture with no black bars,** 1600 by 450 for a pair, took a third off x264, and would halve the encoder's pipe. That is about a fifth in all. It gives up the one size.
- **One decoder across a camera's losses** would save up to 4% here, and little in a lesson with few. A stretch that cannot be decoded would then freeze, and not be named.
- **15 pictures a second** would save about a third, and shows.
- **Making the video during the lesson** ends the wait, but spends half a core on each lesson, watched or not.

## The other commands

Each was timed once, through the command or a link, on four crowded cores. The bucket is SeaweedFS on those same cores, with 25 ms added to each request. A lesson is 50 minutes of a pair, in 6,100 small files, and each has 100 tiny other rooms beside it.

| `BenchmarkCommands` of `recording`, in seconds | Directory, 1 lesson | 10 | Bucket, 1 | 10 |
| --- | --- | --- | --- | --- |
| List the rooms | 0.03 | 0.1 | 0.3 | 2.0 |
| List the last lesson | 0.15 | 0.2 | 0.9 | 1.0 |
| List a room | 0.14 | 1.0 | 0.9 | 8.5, now 2.0 |
| Its manifest | 0.15 | 1.0 | 1.0 | 8.8, now 2.0 |
| Ask for a link that is ready | 0.004 | 0.004 | 0.12 | 0.12 |
| Seek in it | 0.005 | 0.01 | 0.17 | 0.15 |
| Download its 200 MiB | 0.17 | 0.27 | 4.0 | 3.4 |
| Erase a member | 0.4 | 1.9 | 24, now 9 | 48, now 26 |
| Expire all | 0.3 | 1.4 | 4.5 | 34 |

After the export, the worst gap was a member's erasure. It rewrote a lesson's 100 notes one at a time, with five requests each, and now does eight at once. Lessons were listed one at a time too.
The rest of it, and most of an expiry, is probably the server's own deleting, which was not measured apart. An expiry makes 12 requests for even a tiny lesson, and works on 16 lessons at once.

| `BenchmarkCommands` of `lab/control`, with three nodes | 3,000 rooms, and one of 100 lessons | 30,000, and 1,000 |
| --- | --- | --- |
| `restore` | 1.0 | 9.6 |
| `backup` | 1.0 | 10.5 |
| `rooms list` | 0.4 | 3.8 |
| `rooms lessons` | 0.08 | 0.6 |
| `rooms attendance` | 0.09 | 0.23 |
| `rooms show`, `rooms delete`, `relays list` | 0.07 | 0.07 |

All grow in step with their input. A backup reads the store once for each room that has had a lesson, and is the next to mend: empty rooms took 0.85 s on quieter cores. 300,000 rooms were not run.

`rooms report` took 0.23 s for 50 lossy minutes of a pair, and 1.0 s for ten times the samples (`BenchmarkCommand` of `report`). `BenchmarkRead` beside it had panicked, for want of a registry.
The gateway carried 32 programs a core with all talking, and 63 in turns, with 99% of the sound under 113 ms old. It was run only with its usual 30 programs.

## A model tested the faster export, and the dating of sound

The tester was a model that did not write the code. It ran the unchanged programs as separate processes, with Chromium and SeaweedFS.

### What it found

**No export worked with ffmpeg 6.1, 7.1 or 9, and so no link would have.** The encoder got `-vsync vfr -r 30`. From 6.1 that is refused as contradictory, and 9 has no `-vsync`. CI ran only Debian's 5.1.
It now gets `-fps_mode vfr`. The 13 tests that export passed with all four, and one of them now runs with 9 too.
**Cost:** versions before 5.1 lack that option, and Ubuntu 22.04 has 4.4. With no option, an MP4 would get each repeated picture back.

**A Go program's mute of under a second dated its sound early, by the mute, for up to 4 s.** That took timestamps that stood still, and showed in 4 of 4 lessons, both live and in the export. It moved the member's camera too.
Only a leap of over a second made the clock forget its quickest packets. The publisher's prompt report did not help, since a report that is slower than those packets is not believed. The test's short mute was 1.2 s, and had no reports.

A step of 0.2 to 1 s is now a slip, which a burst that follows takes back (`internal/client/endpoint/mutes.go`). Lowering the threshold of a second was not tried: the relay repeats the report from before the mute, and that is plausible enough to undo it.

| The worst frame, on real processes | Before | After |
| --- | --- | --- |
| A mute of 300 ms | 320 ms early | 1 ms |
| One of 700 ms, with or without `AudioMuted` or a camera | 720 ms early | 1 ms |
| The program is stopped for 600 ms, and catches up | 0 | 1 ms |

**Cost:** sound after such a step waits 60 ms, or 300 in a recorder. A program that stalls, and then pauses for longer than that while it catches up, has the rest dated late. A mute of under 0.2 s is still dated early by its length.

### What held

| Cases | Result |
| --- | --- |
| 20 other lessons of a Go publisher: queues, a stalled link, 25% loss, longer mutes, stops | Dated within 2 ms. A queue that stands for 30 to 40 s becomes the path's least delay in `Captured`. |
| All 24 with the fix, through a relay of 0.6 | The same, within 4 ms |
| Chromium stopped five times for 0.3 to 1.5 s, the last just before it left | Each is a `device` gap. All 29 beeps and flashes are in step, and Chromium plays and seeks the MP4. |
| Five cameras from 16 by 16 to 1920 by 1080, at 1 to 50 pictures a second, with two screens and mutes | No picture is under 57 dB from the earlier exporter's. |
| A killed encoder, and a segment cut short | An error that names it, and no file |
| 20 lessons in a bucket, 19 of them copies | The manifest is the earlier build's. Two members were erased at once, with a command and the recorder killed midway: none of their files stayed, none of 280 notes names them, and the others' tracks are unchanged. A lesson's erasure and an expiry took only their lessons. |

The changed tests are as strict as before. The expected failure's publisher sent no send times, and such a client is still dated late in a queue, as [that entry](late-sound.md#send-times-on-a-programs-sound) says.

The tests of `recording` have not become slower. With `-race` on four crowded cores, once each, they took 233 s and 183 s of CPU, against 238 and 207 s at f56a07b1.

### Leads

- A WHIP source whose sound comes 0.2 to 1 s later at one step, for good. [That was a bug, and is fixed](testers-of-sync.md).
- A failover while a recorder holds sound for a capture time.
- Firefox's stalls, and an MP4 with left-out pictures in Safari.
- An erasure of many lessons beside running ones, on a slow bucket.

## A second pass

Each change leaves the exported file the same, byte for byte, in five of the benchmark's lessons. The cores wavered by a fifth between runs, so these are samples of `perf` for each 100 in the codecs and the scaler, in one run each of two VP8 cameras.

| | The exporter | Its kernel time | ffmpeg's kernel time | All |
| --- | --- | --- | --- | --- |
| Before | 10.1 | 11.7 | 18.1 | 153 |
| The canvas is cleared only when its cells change | 7.0 | 12.8 | 18.9 | 154 |
| And the encoder's pipe borrows each picture, by `vmsplice` | 6.2 | 6.8 | 15.7 | 143 |

The first gains 2%, which the total's noise hides. Neither was timed on a quiet machine. A borrowed picture must not change until it has been read. The pipe holds less than one, so it has been when the next is in, and the last is written plainly.

**What stands in the way:** 70% of the CPU is now in x264, the decoders and the scaler. The rest is the decoders' pipes, one read and one copy in the encoder, and 3% for loading ffmpeg at each loss. Only codecs in one process would remove those, and that needs cgo.
A still screen's decoder also pipes 30 pictures a second. Sending only new ones might save a tenth with cameras and a third without. It needs their times out of ffmpeg 5 to 9, and was not built.

[The other commands were timed again](commands-speed.md).
