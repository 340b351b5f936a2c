# Thresholds: repair and pacing

These are the exact rules behind [the manual's page](../../docs/repair-rules.md), with their reasons, as of cluster version 4. The code has the last word.

## What is resent

- On a link that loses 4% or more, the relay asks Chromium for a report every 12 ms, where it would wait 62 ms. That takes about 40 kbit/s of the viewer's uplink, so it stops if that is small or full.
- Repairs and new video leave oldest first, but audio's repairs and then small encodings go ahead of large ones. Insurance ranks behind, by its risk. New audio never waits.
- In rooms of three or more, a frame's packets wait up to 15 ms for each other, and leave together. That saves CPU, and adds 1 to
  3 ms to a frame's delay. It stops on a link that loses 4%, has gone silent, or has met a limit in the last 30 s.
- Insurance gets rarer as the bucket empties, and leaves a reserve for packets that are known to be lost.
- Video goes again as RTX. Audio repeats its first send exactly.
- One missing packet spoils every frame up to the next keyframe. When a gap cannot be repaired whole and in time,
  the relay spends nothing more on it, stops the stream and asks for a keyframe. It asks early if failure is likely, unless the viewer [has a cover](../../docs/repair-rules.md#the-cover).
- A video's publisher is asked for seven keyframes in a row at most, and then one a second. The last three are kept for newcomers, and for a picture that has been broken for 0.75 s or whose keyframe has failed.
  A viewer who alone needs one after another of a video that others watch, or
  who asks for one itself, pays double, unless its connection is under 3 s old. On viewers' requests alone, a video that others watch gets three keyframes in a row, and then one in 6 s.
  A reserve of five more, which gains one in 5 s, is for such a viewer's picture that has been broken for 0.6 s, or whose keyframe has failed.
  A viewer's own request is passed on once the last keyframe is a second old, or in those 3 s, once it is past `max_age_ms` and not known to have arrived.
- In those 3 s, a viewer who lacks a picture gets a keyframe every 340 ms if either link loses over 2% and has a round trip of over a third of `max_age_ms`, or if the budget is too small for keyframes and they have shrunk to under 5 kB.
  Such a keyframe may spend the reserve.
- In those 3 s, with a `ratio` under 0.4, other repair of video leaves a keyframe's worth of tokens, up to half of `burst_bytes`, to a picture that has yet to appear.
  A screen that has yet to appear is left half of the bucket at any `ratio`, by large cameras and by the insurance of audio.
- A budget is too small for keyframes if the link loses over 4%, `ratio` is below that loss, and either `ratio` is under a third of it or `burst_bytes` is under that share of 30 kB.
  A viewer of a camera with one encoding then asks for a third of its rate whenever a keyframe goes unrepaired, and for 150 kbit/s if their link shows that loss before the picture has appeared. The rate returns by 10% a second.
  As for a slow link, the publisher is told what the better half of its viewers can take. Until a first picture appears, audio leaves it the tokens too.
  While a lost packet of a keyframe of over 15 kB waits to be resent, such a viewer is resent only video that is known to be missing from a keyframe, unless they get a small encoding too. Later frames go on meanwhile, since they earn the tokens.
  At any `ratio`, the viewer asks for such a rate too if `max_age_ms` is under three round trips, and `burst_bytes` is under twice the loss's share of 30 kB.
- A video that sends nothing is asked for a keyframe less and less often, down to once in 5 s.

A distrusted subscriber is repaired from its reports alone, except for its first keyframe if the report on that was lost. Its picture counts as broken if it asks for a keyframe, and also NACKs a packet that no report has settled by the age limit.
One that errs only about packets that were resent, as pion does, is still believed about all others.

## The estimate

Send times are taken as packets leave, so the relay's own queue never looks like the network's.

| What the feedback shows | What the relay does |
| --- | --- |
| No queue, while the pacer holds packets back | Raises the estimate, up to 2.25 times the media rate. |
| A queue of over 22 ms, plus the link's jitter | Takes the rate at which packets arrive, and paces below it until the queue drains. |
| A steady link that suddenly overflows | Takes the rate at which packets arrive [at once](../repair-model.md#a-fall). |
| Loss, and no queue | Nothing: that is the radio, and repair covers it. |
| Loss only of packets that were sent in a rush, or scattered loss far above 15% | Steps down: that is a policer or a full buffer. |
| Packets that one report misses and the next confirms | Nothing: they were overtaken. While that is true of most misses, none counts as loss. |
| A delay that jumps and then stays level | Takes it for a longer route. |
| A queue, on a link that pairs of packets show to be wide | Backs off no further than 400 kbit/s, so that the picture keeps moving. |
| A queue that 4.5 s of backing off do not clear | Takes it for a download's, and holds up to half the earlier rate. Loss above 1% lowers that. |
| Waits or losses that rise and fall with those of others on the same network, on any relay | Gives them all [one share](../repair-model.md#a-shared-link), with no such floors. Where not all pictures fit, some pause. |
| Nothing, for longer than this link's loss explains | Holds new video, and sends each packet once more near its deadline. It then catches up at about 1.25 times its usual rate, so that those who shared the outage do not swamp the link. |
| Nothing for 0.7 s | Sends audio only, and starts again from a keyframe. |
| Reports that are seconds late | Reads them as any others, and so sees the queue. If none has ever taken under 1.2 s, or they take over 10 s, it sends audio only until the queue has drained. |
| No transport-wide feedback at all | Paces at 1.5 times the media rate, and repairs from NACKs. If there was some earlier, paused videos stay paused. |

## The ladder

- Only an [adaptive client](../../docs/protocol.md#features), such as the browser SDK, is sent the small encoding in place of the large. For any other viewer, and for a video with one encoding, the next rung is a pause.
- A switch happens at the new encoding's keyframe. An adaptive client gets the old one until it has that keyframe. No keyframe is asked of a large encoding that is being left.
- Each publisher is told which of its encodings anybody needs, and the SDK sends no other. A camera that nobody watches uploads nothing.
- A publisher is asked by REMB for the rate that the better half of its viewers can take, so one weak student does not spoil the picture for a class.
  It goes down as far as 600 kbit/s for the other half of a tie, or for a viewer who has no small encoding to fall back on.
- A video that is paused for lack of CPU is not repaired, and its publisher is held to 150 kbit/s. Its picture and its rate return within half a second of the limit's end.

`streams_lowered` and `streams_paused` count the steps down.

### After a move

Every 2 s, and when a paused video returns, the owner tells the standbys of each downlink that is too small: its estimate, and which videos it keeps small or paused. The next owner starts from that.
For 2 s it takes no video down the ladder, and none up without a probe.

## The cover

On a lossy path, or [one that moves](#links-that-move), the SDK gets a camera's small encoding beside the large one, and shows it while the large one stalls. A stall is then no freeze, so the relay can wait:

1. It asks for a large keyframe only when the chain is known to be broken. Past the age limit that takes a report, since a NACK may have crossed its packet. The small encoding, whose keyframes are cheap, still gets early ones.
2. The small encoding's packets and repairs go ahead of the large one's, and it gets more insurance. On a far link that loses over 10%, each of its packets is sent again unasked.
3. A publisher who loses over 4% is asked for the next small packet once 80 ms have passed without one.
4. If every viewer has a cover, the publisher is asked for a large packet for 700 ms. One that comes after `max_age_ms` is forwarded once, and never resent.

Both encodings share the viewer's bucket and estimate.

## Links that move

A link has moved if it slowed down, built a queue of 100 ms, and cleared it. For 30 s, its cameras are covered. If that queue reached 150 ms, or it moves again within 15 s:

- A large camera is sent only as far as a window of one round trip and report allows, at the estimate or, with no loss, at 1.2 times the media if that is less. Sound and the cover pass it, also through 4 s without feedback.
- The estimate returns to the rate of packet trains within 500 ms, and publishers fill 0.7 of it.
- An uplink is filled to half, and less while it has a queue or is silent.

Links on TCP, in a group or under 10 s old are left out, and a download, an uncovered video, a lower rung, or a second of a full link under 400 kbit/s ends the window. [The journal](../moving-links.md) has the gains.

## The publisher's link

The relay NACKs upstream at once, and on a lossy link repeats itself every 10 to 50 ms until the age limit, and for video at least for 400 ms. A packet that comes after `max_age_ms` is forwarded once, and never resent. The relay keeps
to 52 ms until the publisher can know its round trip, since a browser answers every repeat before then. When
such a link goes quiet, it asks for the packets that are due before any gap shows. The quiet between a muted publisher's frames does not count.
Above 4% of loss, or a third of that beyond a round trip of 130 ms, it lets a publisher with an ample uplink and no screen believe in a round trip of 60 ms, so that the browser resends more often.
It asks for no more packets at a time than the uplink can bring in a round trip. After an outage of over 0.55 s it asks for a camera's keyframe instead.

Publishers get no transport-wide feedback, because a browser takes 15% loss for congestion. They get [a limit by REMB](../repair-model.md#the-publishers-limit). The relay's receiver reports count only what repair failed to bring.

An uplink whose buffer overflows for about 2 s, as a school's may, is capped at 0.7 of what arrives. The cap lifts over about 20 s. While it is under 500 kbit/s,
viewers get the small camera, and the large one rests for a second or more. [The journal](../full-uplinks.md) has its signs.

## Screens, and cameras on thin uplinks

Chromium sends a screen as AV1 while its viewers play that, and otherwise as VP8. A page of text at 720p is 50 kB at once in AV1 and 80 kB
in VP8, about twice that at 1080p, and then little comes for seconds. A keyframe is as large or larger, and its text takes 1 to 3 s to turn sharp again. A camera's keyframe
is as costly on an uplink of under 1.2 Mbit/s, which it overflows. So for both kinds of video:

- The relay asks for a keyframe only when the picture is known to be broken. It ignores the request of a viewer who is still waiting for a large frame.
- It asks the publisher for a missing packet for 2.5 s. One that comes after `max_age_ms` is forwarded once, and never resent.

A publisher makes its first keyframe before it has heard of any limit. So in a connection's first 3 s, until every viewer has the picture:

- A screen's publisher is held to 1.2 Mbit/s, and is asked for another keyframe as soon as one is likely to fail.
- A camera on such an uplink is held to 0.4 of it. Missing packets that would take the uplink over 0.4 s are given up for a keyframe.

And for a screen:

| Rule | Why |
| --- | --- |
| A packet may wait 4 s for its first send, and only the last of those seconds counts as a shortage. | A page then reaches a viewer on 300 kbit/s. |
| Its backlog holds up other videos by 150 ms at most. | A camera beside it keeps moving. |
| The relay holds its publisher to 1.65 Mbit/s for all its video, whatever the client. The SDK's own cap is 1.5. | A browser sends a page at 2.5 times its limit, which would overflow most uplinks. |
| When a keyframe has failed on a viewer's thin, lossy link, that limit is lowered for the next one, as far as 300 kbit/s. It stays so if a page takes over 1 s on that link. | A page that waited in the relay would be past `max_age_ms`, and one loss would break it. The other viewers then get pages later, and they turn sharp more slowly. |
| A still screen in AV1 is held to the pace at which such a viewer can repair its next page, and at which that page fits its own uplink. The limit rises as soon as the page has come. | AV1 loses little sharpness by it. An overflow would take the audio with it. |
| A keyframe waits up to 0.5 s for the viewer's queue to drain. For a slow viewer it also waits for a page that they have lost, which is let through at full speed. | Behind either, it would fail as the last one did. |
| Its packets are insured like a small encoding's, and tokens are saved for a page. | A screen has no cover, and earns few tokens while it is still. |

Nothing is sent more than 2 s after its publisher's newest packet, so this queue does not delay the acknowledgement of a removal.

## Observers and recorders

No publisher lowers its rate for an observer or a recorder. Together they get one keyframe in 10 s of a camera that the class watches, one in 30 s of a screen or over a thin uplink, and a few more as they join.
One who has the small picture meanwhile gets one a minute. An observer on a lossy link costs slides about half a decibel.
One who lacks AV1, and whose client is not `adaptive`, has no small encoding to fall back on, and so keeps cameras on VP8. [The journal](../permissions.md#what-an-observer-costs) has the runs.

## Limits

- A camera's packet waits 460 ms for its first send, or up to 950 ms behind a large keyframe, and a screen's waits 4 s. A keyframe that the link
  cannot carry in that time never plays.
- On an uplink of 800 kbit/s, slides stand still for about a second at each page. In VP8 a page takes longer, and the browser drops most frames while it turns sharp.
- A subscription that would start within half a second of its sequence numbers' wrap waits for the wrap. If a
  receiver still loses SRTP's rollover count, or a publisher restarts its numbering, that client is told to reconnect.
  The relay takes the count for lost if a stream has wrapped, and the client's RTCP has never shown that it got any of it.
- A video that a viewer is not sent costs its other viewers a keyframe every two minutes, unless one comes anyway. That keeps Firefox's decoder in step.
  If the viewer's link carries none of these keyframes, and it cannot decode the video when that returns, it is told to reconnect.
- A link that has grown is found by the next probe, so a picture can stay small for up to 8 s longer than it must. After repeated failures it stays small for up to 32 s.
- A publisher may skip 8,000 sequence numbers, and earns three back with each packet. One that skips more is told to reconnect,
  and none of it reaches its viewers.
- Connections that share a link slow down together only if their relays' clocks agree to about a tenth of a second.
