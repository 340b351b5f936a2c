# A recording's sound and picture are briefly out of step

**State:** open for a canvas's pictures, and for a device that is far short of CPU. Sound that slips in a stall is [fixed for Chromium](#the-slip-that-nobody-told-of), and open for publishers whose audio has no capture times.

**Found by:** a model tester, in one of six runs of `web/test/recording.test.js` on four cores of a busy machine.

**How it showed:** for one of three people, two flashes in a row had their beeps 108 and 151 ms late, against a bound of 80. Their other 18 were within 36 ms.
The test already left out the manifest's gaps and the page's stalls, of which that page had four.

**Cause:** Chromium's camera timestamps sometimes fall 110 to 150 ms behind within half a second, for good. Traces of five runs on four cores had one such leap. It takes 2 to 4 s to tell from a queue,
and if the recorder or the relay died first, or the recording ended, no correction was stored. With a leap of 140 ms put into every camera 2 to 3 s before each of those, both runs failed just so, with 25 flashes 90 to 188 ms out.

**Change:** each flush stores the best guess, which holds only if no frame follows. The rule for it was chosen on the traces, by taking each 100 ms as a stream's end, and adding up the tenths of a second that would be over 60 ms out:

| The guess | Five runs on four cores | Five with the browser stopped for 0.2 s in each 5 | Two on two cores |
| --- | --- | --- | --- |
| None | 410 | 1,813 | 1,065 |
| The least delay of the last 200 ms | 271 | 351 | 3,441 |
| Of the last 600 ms | 40 | 289 | 2,234 |
| Of the last 1 s | 0 | 438 | 1,315 |
| Of two times 300 ms, if they agree within 40 ms | 30 | 292 | 1,229 |
| Of two times 200 ms, likewise. Chosen, as the quickest. | 42 | 316 | 1,430 |

So on a starved publisher, whose encoder holds long queues, it is no gain. Stopping the browser mostly slips the sound too, and blocking a page's main thread caused no leap.

With the leaps put in, three runs at 300 ms and three at 200 ms left 8 flashes over 80 ms. Six were the very last of the recording, within a second of the leap.
Two were corrected too much (−85 and −100 ms), probably because they fell into the leap itself.

With none put in, eight of nine runs passed. Two of those had a real leap, of 143 and 149 ms. The ninth failed by a single flash at **−125 ms**, next to the recorder's death, and was not traced.
It may be a queue that the new guess took for a leap, which the traces put at 0.2% of streams' ends. Or it was the first frames of the next recorder, which are dated late until a quick one has come.
A sure answer is possible for a recorder's death, since its successor sees the same timestamps. See [below](#the-next-recorder-settles-the-guess).

## What else failed the test

I had put the test's failures down to these leaps. Fifteen runs with every frame traced failed four times, and no leap was among the causes.

| Runs | Cause | Change |
| --- | --- | --- |
| 2 | The pages stalled so often that under ten flashes were left to judge. | The test has eight cores, and records until each page has had enough flashes without a stall. |
| 1 | The recording ended between a flash and its beep, which read as −977 ms. Only beeps were left out of the last 300 ms. | The end counts as a gap, for both. |
| 1 | One flash at −82 ms, on a page that stalled 20 times. Its picture was 34 ms later than usual, and its beep 45 ms earlier. | The export placed audio after a pause to within 10 ms. It now fills with packets of 2.5 ms too. |

The bound of 80 ms is unchanged. On fewer than four cores, where it is not judged, the cameras now send five frames a second: at 30 they starved the relays, and a resume took over 5 s.

On eight cores, two of the next seven runs still failed, by one flash each (90 and −87 ms) and with no stall. They were not traced, and 36 traced runs then passed. Those traces showed two smaller events that fit:

- **A first sender report that came late dated frames after their own arrival,** by up to 47 ms in 330 streams. Audio that was waiting behind a gap got that error while the pictures beside it did not.
  The test in virtual time had excused 180 ms for just this. The quickest packet now bounds the clocks' offset too. That test now allows 25 ms there, and fails without the rule.
- **A page's audio thread stalled by itself,** and lost 50 to 80 ms of samples while its timers ran on time. That came about 5 s after the relay's death, when the node and the second recorder start, and so did the flash at −87 ms.
  The test's pages now report such a stall as they do one of their timers. So the flashes next to it are left out, and may be further apart than 80 ms.

Seven runs then passed, but one had two flashes at −67 and −72 ms, 0.55 s after such a stall. The page's audio clock had lost only 25 ms, so the test now counts 20 ms as a stall.
A camera follows a slip after 10 to 20 packets of audio, and in a pause those take up to a second. Judging by four packets that came in order failed `TestACameraWhoseTimestampsLeapIsCorrectedAfterwards`, since a slower path then moved the camera. So this stays open.

## A queue that passed for a leap

The guess at a stream's end took off what the sound shared of a delay. In a pause of speech that takes seconds to show, so in virtual time a queue of 120 ms on the network moved the last pictures by all of it.
That fits the flash at −125 ms above, though it does not prove its cause. The guess now also takes off what the video's send times put down to the network. `TestAQueueInAPauseOfSpeechIsNotTakenForACamerasLeap` fails without that.
A queue inside the browser can still pass for a leap. Sound has no send times, so its slips are followed no sooner.

## Sound that says when it was taken

On swamped cores the test failed because no flash was clear of a stall. Comparing each flash and each beep with the page's own clock, and not with each other, showed two causes.

| What was wrong | By | Cause | Cure |
| --- | --- | --- | --- |
| Pictures were late, and the sound was right. | Often 100 to 600 ms | The test's. A canvas's track has a frame only at the next paint, which a starved page makes long after its timer. | The page makes each frame as it draws it. A stall no longer shortens a flash or a pause. |
| Sound was early. | Up to 350 ms, and 125 against the picture | The product's. An audio thread with no real-time priority loses samples, and arrivals show that only after 10 to 20 packets. Run by root, Chromium has that priority, which had hidden most of this. | The relay offers `abs-capture-time` on published audio. |

Chromium sends a capture time once a second, and whenever the timestamps part from it. It followed every slip in a trace to about 15 ms. A change of 25 ms or more now moves the sound's clock at that packet (`internal/client/endpoint/slips.go`).
One that the packet's arrival rules out is taken for another clock's, and moves nothing.

| Runs on a busy machine, with frames made as they are drawn | Sound behind picture, with no stall excused |
| --- | --- |
| Two on four cores, without the change and with no real-time audio | 12 flashes over 80 ms, and up to 125 |
| Three on four cores with it, two of them with no real-time audio, and up to 107 stalls a page | −45 to 37 ms, over 197 flashes |
| Three on two cores | −83 to 77 ms, with one flash over the bound |
| Three on two cores, of which the host took about 40% | All failed. In two, the pictures did not play within a minute, as in one run without the change. The third lost 8 s, and was up to 505 ms out. |
| Six later ones on four cores, of which the host took between nothing and 55% | Five failed, with 64 to 139 stalls a page. Four lost over 5 s, and each had 3 to 12 flashes over 80 ms. They were not traced. The sixth had 24 stalls at most, and was within 38 ms. |

**Cost:** 16 bytes a second from a device. Web Audio's times waver, so 70% of its packets had one on a starved page, which is up to 6 kbit/s. A resend [has its first bytes](audio-resends-reuse-a-nonce.md).

**Test:** `TestSoundThatSaysWhenItWasTakenIsInStepThroughASlip`. `web/test/recording.test.js` no longer excuses a stall of the audio thread, and needs ten flashes in step, whether or not beside a stall. It still excuses each person's last 300 ms, and a freeze or a miss beside a stall of the page. For a while it excused no miss, which the last row above showed to be too soon.
"So it is beside a page's stalls" judges the same recording with only its listed gaps left out, on any machine, and may fail. The cameras send 30 frames a second on any machine again. With the new page, five a second lost more on two cores than 30 did.

## The same test with and without capture times

A model tester ran the present test on seven cores, of which the host took 52 to 56%, against both builds in turn.
8d1ad12d failed both runs: one lost 5.8 s at the relay's death, and the other had sound up to 346 ms early, with under ten flashes in step for each person. With capture times both runs passed, though flashes beside stalls were still about 100 ms out.
So the failures at that load are not the change's. A third run with it lost 8 s at the relay's death.

One run on a quieter machine failed the test's check of itself. That put one freeze of 2 s into the pictures, and wanted two flashes missed. Beside a stall the second flash is late or held, and showed after the freeze's end: in 25 of 225 places, in six recordings.
The freeze now lasts until the picture is dark, is put in at every beep in turn, and must be noticed at most of them. It was at 224 of those 225. A beep beside a stall again counts for no freeze, as in 8d1ad12d.

**A cost that was not traced:** at that load the beeps had 6 to 33 short breaks a person with capture times, and up to 3 without. Silence now stands where samples were lost. A capture time that goes back also drops sound: 37 ms in 68 s of Web Audio, on a less busy machine.

## Dropped sound, and breaks that no gap listed

The export dropped a packet that was over 20 ms behind. When a capture time goes back, it now first moves up to 2 s of sound back into the break that the same wavering made. With no such break the sound runs up to 50 ms late, until a pause takes that up.
Beyond that it still drops, since sound that overlaps for good cannot be both whole and in step. The recorder stores each move of a sound's clock, and the manifest lists what is left of them as gaps with the cause `device`.
They are stored as corrections that move no frame, so earlier releases read the notes, and a member's erasure already takes them. `web/test/recording.test.js` excuses no flash for such a gap.
`TestSoundWhoseCaptureTimesMoveIsAllExportedAndItsStallsAreListed` has seven cases.

A model tester did not accept that as a limit. Whole packets cannot overlap, but decoded sound can be mixed, or played a few percent faster. Nor does the export say what it left out.

So the export now mixes. Sound that is too late for its stream goes on in another, from its own time, and ffmpeg adds them up (`internal/egress/recording/sound.go`). Only a second recorder's copy is left out. Past eight streams at once, which takes far more sound than time, `export` names the track and fails.
The case of 120 ms lost 6 packets, and now none. Playing faster was not built: at 5% it changes the pitch, and is out of step for seconds. A decoder starts cold at each change of stream, where it used to skip a packet.
`TestSoundThatOverlapsIsHeardWholeAndInStep` goes through ffmpeg. It first failed for another cause: a step of 160 ms and a drift of 2% added up to a queue's 200 ms, and all before it moved early. The drift is now allowed on top of those 200 ms.

## The next recorder settles the guess

Each recorder now stores, for each camera, the time at which its timestamp was zero. A dead one's last guess has that too. If the two agree within 40 ms it was a queue, and the guess is dropped. Otherwise their difference is the leap.
A difference of over 300 ms is another stream's or another clock's, and changes nothing. `TestTheNextRecorderSettlesADeadOnesGuess` has the three cases. No real run has met one.

That does not close this bug. A leap with no guess may have come after the death, so it moves nothing. At a lesson's end no later frame exists. And the misses on swamped cores are still not traced.
With the changes above, one run on four busy cores had 104 to 112 stalls a page, and 65 flashes from −37 to 60 ms.

## Exact cameras, and a report that outlived a slip

The leaps above were all seen with the test's own pictures, whose timestamps Chromium estimates. A real camera's are [its device's, and are now believed](slow-camera-dated-late.md#the-page-says-whose-timestamps-they-are), so no guess is made at its end.
To see what remains, I gave the test's pictures the device's clock, and stopped the whole browser for 0.2 s in each 3.3 s, on four shared cores. Believing the camera changed nothing there: some beeps were whole, and early by just the stall.

- **My first guess was wrong:** that the packet with the slip's capture time was lost. Clean links did no better, and a trace had each slip told within two packets.
- **One cause was the relay's repeat of a sender report.** It moves the last pairing on to the present, and so past the slip. The sound was then dated early by the stall until the next real report, for up to 4 s in the trace, and the camera followed it.
  A report that would have sound sent before it was taken now counts as that stale (`missedBy` in `internal/client/endpoint/slips.go`). My first version took off only slips that the listener had seen, and missed those from before a recorder came.

| Flashes over 80 ms out, of 60 to 75 a run | Before | After |
| --- | --- | --- |
| At 15% loss | 4 to 11, in six runs | 4 with the first version, and 4 with the second |
| On clean links | 7 and 15 | 4 and 6, with the first version |

Those runs were not made in turn, and their load differed. `TestSoundThatSaysWhenItWasTakenIsInStepThroughASlip` has three cases that failed before.

**So it stays open.** In some misses only the first 10 to 20 ms of a beep is early: a packet that spans a stall has one capture time for both sides of it. In others a whole beep still is, which was not traced. A listener also cannot know a stale report before the first capture time, for up to a second.
The ceiling in `web/test/recording.test.js` is one flash in four.

## The slip that nobody told of

I stopped the whole browser for 0.2 s again and again, traced every packet of sound, and compared each beep with the page's own clock. All four misses of 81 were whole beeps, early by the stall, that began 60 to 230 ms after it. I read three of their traces.

**Cause:** the stall had come in a pause of speech. The first packets after it had no capture time, and no number was missing. By that, Chromium had put the slip's time on a frame that DTX then left out, and counted it as sent. The next came up to a second later, and we put the slip there.
So "each slip is told within two packets" holds only in unbroken sound. A lost packet does the same. Sender reports had no part in it.

**Change:** a capture time says how much has slipped, and arrivals say where (`internal/client/endpoint/untold.go`). A break is a pause or a missing packet. If every packet since one has come over 40 ms later than before, a recorder holds them for the next capture time, and puts the slip at that break.
After a single word none may come for long. So after 1.2 s, what the member's video has not been delayed by counts as a slip.

| Flashes over 80 ms out, with two pages and 24 stops | Before | After |
| --- | --- | --- |
| Clean links | 11 of 133 | 2 of 133 |
| `mobile15` | 17 of 134 | 1 of 134 |

That is one run each, in turn, on four busy cores, with [this test](../variants/stopped-browser.patch). The two on clean links were asked for 3 and 8 ms before a stop, and are late by it, so they probably did sound only afterwards. The third was a flash that never showed.

**Cost:** if the recorder dies in such a wait, it loses up to 2 s more of that sound. A live program does not wait, so its `Captured` is still early for that second.

**Test:** `TestARecorderDatesSpeechAfterASlipThatNobodyToldOf`. Four of its seven cases failed before. The others are queues, one of which my first version took for a slip, since it forgot the video's usual delay after 2 s.

**What failed for a canvas:** I tried to give its frames a capture time, so that Chromium would estimate nothing. Passing them through a `MediaStreamTrackProcessor` and a generator left `captureTime` undefined in Chromium 156. So did stamping them by the machine's monotonic clock, which a camera's frames have.
Not tried: an encoded transform sees both a frame's own timestamp and its RTP timestamp, and could send their difference. That puts a worker in every picture's way.

## The leap can be repeated, and its cure is worse

**Cause,** as far as a page can see it: Chromium averages how late a canvas's frames reach it, and starts anew if one is 300 ms off. It then moves its stamps back for good, so that none lies in the future.
In Chromium 156, one frame that came 340 ms after its timestamp, and a next that came 70 ms after, left all later stamps 134 ms early, in two runs of two.

**Tried:** make it start anew on purpose, by adding a second to the frames' timestamps. At every frame or every tenth, the same two frames then left no error.
But a frame at which it starts anew is stamped when it reaches Chromium, however late that is. These are four tracks in one page, beside 12, 24 and 48 busy processes on its one core, for a minute each:

| It starts anew | Frames over 80 ms out, of about 790 | The worst |
| --- | --- | --- |
| Never, as today | 5 | 324 ms |
| At every frame | 63 | 380 ms |
| At every tenth | 28 | 341 ms |
| For 500 ms after the page has stalled | 74 | 372 ms |

No leap came by itself in those runs. At every frame, the track also gave its rate as 1 a second, by which the SDK judges an encoder. So none landed. [The patch](../variants/canvas-stamps-start-anew.patch) has the measurement.
An encoded frame's metadata had no timestamp of its picture there, through `createEncodedStreams`. So the transform that was not tried above may have nothing to send.
Nothing new was tried for sound outside Chromium.
