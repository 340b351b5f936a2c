# The repair model and the estimator

This entry has the equations of each subscriber's link, and where each constant comes from. [Retransmission budgets](../docs/repair.md) is the
operator's view. The code is in `internal/media`, and each section names its package.

In short, the relay does selective retransmission (ARQ) against a deadline, with proactive copies where the round trips would not
suffice. It has no forward error correction. A delay-based controller sets the pacing rate, and a token bucket limits retransmissions.

| On | A downlink |
| --- | --- |
| A loss | Retransmits at once when a NACK or a transport-wide report shows it, and leaves the rate alone. As the deadline nears, it sends further copies unasked. If the packet cannot arrive in time, it stops the video and asks for a keyframe. |
| An outage | Holds new video when feedback is overdue for longer than loss explains, and then catches up just above its usual rate. After 0.6 s more, it sends only audio, and restarts from a keyframe. |
| A queue | Sets its rate to what the link delivers, and paces below that until the queue drains. If the media no longer fits, it slows the publishers by REMB, then makes videos small, and then pauses them. |

Each constant has one of three origins:

- **Given** by a browser, a protocol or the service's requirements.
- **Reasoned** from another figure, which the table names.
- **Fitted** in `sim`, on the built-in links. A fitted value is a good one, and not a law.

[The table of mechanisms](mechanisms.md) gives what each rule is worth on other links, and the test that holds it.

## The link model (`meter`, `feedback`)

Each peer has one model, which repair in both directions reads. Every figure in it is a weighted mean whose older samples fade:
a sample *x* of weight *w* gives *W* ← *W* + *w* and *m* ← *m* + (*x* − *m*) *w* / *W*.

| Figure | Sample | Memory | Origin |
| --- | --- | --- | --- |
| Loss *p*: downstream, upstream, and of feedback | The share lost in each 100 ms | *W* ← 0.99 *W*, about 10 s | Reasoned: it takes many bursts to know a loss rate. |
| Round trip *R* | A report's arrival, less the send time of its newest packet | Gain 1/4 down, 1/16 up, from 100 ms | Reasoned: a sample includes the wait for the report's timer. Browsers start at 100 ms. |
| Report interval *G* | The time between reports | Gain 1/8, from 62 ms, up to 250 ms | Given by Chromium. |

Until 200 packets have been reported, *p* is taken as 15%, the worst link in the requirements. Repair keeps *p* between 2% and 30%.
Feedback on a packet is overdue after *R* + *G* + 6 ms.

### Reports on request

A video packet to an SDK client in Chromium may ask for a report at once, on every number that no report has covered, up to 128. So a lost report is made good by the next.
The other packets carry the usual element, which keeps the browser's own timer running.

| The relay asks | Origin |
| --- | --- |
| At most every 12 ms, while *p* ≥ 4% | Fitted. |
| Not during an outage or the catching up after it, nor while the downlink has a queue | Reasoned: many viewers may share them. |
| Not if the viewer's uplink is under 1.2 Mbit/s, or has a queue of 60 ms | Reasoned: reports would take over 3% of it. |
| Not if a viewer who sends no video has a queue on the way back | Fitted to a shared uplink. |

Such a queue shows when, for 100 ms, each round trip less its wait on the way there is 30 ms over the least. The relay then rests for 1 s, doubled up to a minute if that recurs within 5 s.
For the next 30 s, requests are a 64th of that rest further apart.
| Only every 200 ms, and 15 times at most, until a request has been confirmed | Reasoned: a browser that ignores requests seems to lose those packets. |

## On a loss (`repair`)

A packet's deadline *D* is its arrival at the relay plus `max_age_ms`. Insurance plans for 400 ms at most, since a later frame is late anyway. Keyframes go by the whole of *D*.
The relay follows every copy of the packet. When a NACK or a report rules out all of them, it retransmits at once. A NACK
rules out a retransmission only if that left a round trip earlier. After four NACKs for confirmed packets, a subscriber's NACKs are ignored.

Otherwise the packet is missing with a risk *r*, the product of one factor for each copy:

| The copy | Factor | Origin |
| --- | --- | --- |
| Is in flight | 1.27 *p* | Fitted: a copy is sent when the link has just been bad. |
| Had its report lost | 1.27 *p*, and once 0.008 | Fitted: a NACK would have come by now. |
| Is suspected: a report stopped short of it, or it left within 16 ms of a NACKed packet | Once *T*², and less on a link that loses under 0.5% | Fitted. |
| Is the first in flight, and its report is overdue | *T* min(4 *p*, 0.4) | Fitted. |
| Is a further one, sent while feedback is overdue | 0.12 | Fitted. The next copy then waits for no report on it. |

The trust *T* is twice the share of the last 100 or so suspected and overdue packets that were really lost, and 1 at most.

One try takes *t* = *R*, kept between 80 and 140 ms (fitted), and fails with chance *p*. So further tries cut a risk by *e* in
τ = *t* / ln(1/*p*). Waiting is free, so a proactive copy (*insurance*) is due only when the time left could no longer bring the risk down to the accepted risk *a*:

    due = D − m − 10 ms − τ ln(r / a)         if r > a
    a   = 0.0013 c for video, a tenth of that for a small encoding or a screen, 0.14 √c for audio
    c   = 150^(1 − fill) · clamp((p / 0.15)², 0.25, 1)

*m* is how early the socket now drops resends, for a busy machine or [a device's queue](../docs/kernel.md#the-devices-queue). It is a quarter of the age limit at most.
*fill* is the bucket's tokens over a second of media, in which a screen counts as 1.65 Mbit/s, up to 1. So copies get rarer as the bucket empties, and commoner on a good link, which
has room for them. All of these constants are fitted. Audio's *D* is 165 ms after its arrival, when it would miss a jitter buffer.

- Copies are 52 ms apart, or 17 ms for the last (fitted), since closer ones share one burst of loss.
- A video packet that was sent once and on time gets no insurance until its report is overdue or it is suspected.
  A small encoding's does, if *p* > 10%, 3 *R* > `max_age_ms`, and the link is not too small (fitted).
- Insurance leaves 150 ms of media in the bucket (fitted). It stops while a link that is too small has a queue.

Retransmissions and new video share one queue, and the lowest rank leaves first. New audio never waits. The constants are fitted:

    rank = arrival − 300 ms if a small encoding − 130 ms if audio, or 430 ms beside a small encoding
           + for insurance: 130 ms · min(1, 2(1 − r)) + 50 ms · ln(1/r) + half the wait of new video − 80 ms in its last 20 ms

A gap in video is repaired whole or not at all. If the deadline passes, or the tokens held and still to be earned cannot
cover it, the relay spends nothing more on that video until its next keyframe.

### Upstream

The relay NACKs a publisher at once, and repeats after *R* + 10 ms. Above 0.5% of loss it repeats after 10 ms plus 1 ms for each missing
packet (fitted), to make up for lost NACKs. Above 4%, it also asks for the packets that are due after 26 ms of quiet, which is just over audio's interval.
That quiet counts only if audio was coming, or a frame is unfinished. Behind over 16 packets it repeats only after twice their wait (fitted), and behind a queue of 120 ms only after 400 ms. After an outage of 550 ms it does not ask for a camera's packets, since a keyframe cures that sooner.

A small encoding has about one packet in a frame, so above 4% of loss its next packet is asked for after 80 ms without one, which is just over a frame's interval.
A large encoding whose viewers all have a cover is asked for a packet for 700 ms (fitted).

A browser resends a packet once in the round trip that it reads from receiver reports. When both directions lose over 4%, or a third of that beyond 130 ms, and the uplink has shown no limit under 3 Mbit/s, those reports make it read 60 ms (fitted), unless it shares a screen.

Only the oldest missing packets of a video are asked for: as many as the uplink's rate *C* carries in *R* − *q* + 25 ms, and at least three. A browser resends at 2.5 times its limit, so more would be lost again.

A video is *costly* if it is a screen, or if *C* is under 1.2 Mbit/s, at which a keyframe at 720p takes 200 ms. Its packets are asked for during 2.5 s, since Chromium keeps them for 3 s.
Once one is given up, so is the rest of its chain.

## Keyframes (`keyframe`)

One policy for each video decides when its publisher gets a PLI. Everything else only reports a risk that a picture is broken:

| Evidence | Risk |
| --- | --- |
| The video is stopped for a viewer, and no keyframe of the last 300 ms can start it. | 1 |
| A packet since the newest keyframe is missing downstream with risk *r*. After 180 ms of overdue feedback that is no outage, *r* is 1. | *r* exp(−(*D* − now) / τ) |
| The viewer asks, and the last keyframe is no longer remembered, or was its first and is past repair. | 1 |
| A viewer who is not sent the video is 21,000 numbers behind its last decoded frame. | 1 |
| A connection under 3 s old has no picture, and a leg has *p* > 2% and 3 *R* > `max_age_ms`. | 1 |

The second and third rows do not count for a costly video, or for a large encoding whose viewers have the small one as a cover. For a costly video the last row does not count either, nor the fourth while the viewer lacks part of a frame that is still to be sent, or for 460 ms after
such a wait of over 300 ms. While packets are missing, an unanswered request is repeated only after 2.5 s, since the keyframe may be among them.

With *n* viewers, the policy asks at a risk of 0.15 (1 + (*n* − 1) / 3), or 1 if that is less (fitted). It asks until a keyframe comes, 340 ms apart, since Chromium
ignores a request within 300 ms of the last, so the relay leaves 320. Each request is repeated once for each 6% of loss, up to three times.

There is one allowance, a token bucket of seven requests that earns one a second. Seven is all the tries that a 3 s resume has time for.
With under three left, a picture waits until it has been broken for 0.75 s (fitted), unless its keyframe has failed, its connection is under 3 s old or it is the viewer who asks. Failed tries then follow each other at once, not a second apart.
A viewer who also caused the last request while all other viewers have the picture, or on whose request alone the relay asks, pays two and must leave one. Connections under 3 s old pay one.
With several viewers, a keyframe that only their requests cause also spends from a second bucket, of three requests, that earns one in 6 s.
Those connections also have their first keyframe repaired ahead of the bucket's reserve, and with a `ratio` under 0.4, tokens are kept for it.

## On an outage (`feedback`)

Let *S* be the time by which feedback is overdue. A lossy link goes quiet by chance, so the threshold grows with the loss, or with half
of the feedback's loss if that is more:

    outage = 45 ms + 2 s · p              (fitted)
    gentle = (1.18 + 1.25 p + 15 p²) · media (fitted to a shared link that runs at 80%), and at least 350 kbit/s

| When | The downlink |
| --- | --- |
| *S* > outage − 80 ms, or 30 ms | Paces at the gentle rate, so that copies sent into the silence make no peak. |
| *S* > outage | Holds each new video packet until 75 ms before its deadline. A held packet costs no token. What is lost now does not count in *p*. |
| *S* > 600 ms | Sends only audio. What was sent is past repair. |
| Feedback returns | Stays gentle for 1 s, or up to 2 s while a backlog lasts, so that those who shared the outage do not swamp the link. |
| Other RTCP returns, and for 1 s no report | Paces at 1.5 times the media rate, and repairs from NACKs alone. It resumes no paused video. |
| A report comes on sends that are forgotten, after 10 s or 4,096 more | Sends only audio, until a report comes in time. |

While *S* is under 170 ms, the gentle rate is 1.18 (1 + 1.25 *p* + 15 *p*²) times the media. After such an *S*, the downlink is gentle for only 450 ms, and what was lost counts. That is more likely a link that has just turned bad.

## On a queue (`bwe`)

One delay controller serves both directions. Downstream it reads transport-wide reports, with send times taken at the socket, and
sets the pacer. Upstream it reads the video's `abs-send-time`, counts the bytes of audio and feedback with the next video packet, and sets [the publisher's limit](#the-publishers-limit).

For each packet, *d* = arrival − send time. The queue is a windowed minimum, as in LEDBAT, and not a gradient, as in GCC:

    q = min of d over 25 ms − min of d over 10 s − 4 · max(0, jitter − 6 ms)

The 25 ms outlast one frame's burst, and clocks drift by 2 ms in the 10 s. The slack for jitter is fitted. Upstream, a wait that every packet of 100 ms has had counts in full, since on a thin
link a packet's own time on the wire passes for jitter. A jump of 15 ms between two packets that
stays level for 400 ms is a longer route, and moves the base. Level means within 15 ms, or within a fifth of a jump of over 300 ms. While *q* and the round trip are both over 400 ms, the base does not expire, and rises by 1 ms a second.
A downlink whose least round trip is over 1.2 s began behind a queue, and all of that round trip counts as *q*. The delivered rate *B* is measured over the last 40 to 380 ms of
packets that waited 12 ms or more. It is at least the sender's usual rate, times their sending time over their arriving time.

The link is congested when *q* exceeds *Q*, which is 22 ms downstream (fitted) and 60 ms upstream, where a publisher's own keyframes make 30 ms. The estimate is *E*:

| State | Rule | Origin |
| --- | --- | --- |
| Congested, and *q* has grown by 6 ms | *E* ← *B* | Reasoned: a busy link delivers its capacity. |
| Congested, and *q* has not shrunk in max(*R*, 250 ms) + 120 ms | *E* ← 0.75 *B* | Fitted to crowds. The 250 ms keep the near from cutting more often than the far. |
| Congested | pace = *E* (1 − min((*q* − *Q*/2) / 300 ms, 0.2)) | Fitted. |
| *q* < *Q*/2, at a time *s* after the last cut | d*E*/dt = 100 kbit/s + *E* min(1, *s* / 8 s)⁴, each second | Fitted. Additive increase evens out shares, and the late multiplicative part finds a link that has grown. |

A downlink knows its media rate *M*, and adds these rules. Unless the media has been slowed, a growing queue leaves at least *E* (1 − *q* / 150 ms), since a hiccup can fake a short one.
Before the first cut, *E* counts there as 1.6 *M* at most.
*E* starts at 1.6 *M* and grows only while it is in use, up to 2.25 *M*, which is
just under a browser's own pacing. For 30 s after a cut it grows by 0.4% a second above 1.6 *M*. Below 1.15 *M* it grows by 60% a second, once slowed publishers have had a second to obey. These are fitted.

Random loss never lowers *E*. Only the first loss of a run counts as evidence, so that a burst counts once. *L* is the link's loss when it was last steady:

- **A policer, or a full buffer.** Evidence: loss is four standard deviations above 15%, or that far higher among packets sent in a rush than among the others.
  Rule: *E* ← 0.92 *E*, or 0.92 of the delivered rate.
- **A loss-based flow.** Evidence: a queue, or runs of loss over *L* + 8%, where packets that left together arrive at 800 kbit/s or more. Or a queue that outlasts 4.5 s of backing off, or 9 s on TCP.
  Rule: the first gives *E* a floor of 400 kbit/s, or 0.4 of that rate if it is less. The second gives one of up to 0.55 of its earlier value, which loss above 1% lowers. The pace is twice the floor. A queue of 400 ms or runs of loss over 50% end both.

### A shared link

Every 200 ms, a relay reports its troubled people's waits, losses and rates to the keeper of their network: a /24, or a /48 in IPv6. Eight relays are keepers. They store nothing, and the next goes on from a failed one's shares.

- **A group** is people whose waits or losses over 3.2 s have a concordance of 2/3, as in RFC 8382. The more strangers there are, the longer they must agree. A newcomer is on trust for 1.6 s.
- **Its share** replaces each member's *E*, or caps it on TCP and on a narrower link. It falls by 12% a second under a common wait of 20 ms or 3% more loss, and otherwise grows: by 28% a second while the link is known to carry more, or [has been calm for 18 s](lapsing-limits.md) and far from where it was full. Members' shares differ by up to 12%, and sound beyond one stream comes on top.
- **Two cuts in vain** show a download or a radio, whose wait and loss the group then bears.

### A fall

A link is *steady* after 2 s with no congestion and no heavy loss. It has *fallen* if, within 1.5 s, *E* is under half of what it was then, or of 1.6 *M* if that is less. A publisher's TCP never counts.
All of these constants are fitted, and [the journal](swinging-links.md) has what each rule gains.

- **On a steady link, a packet waits 60 ms, and the queue's arrivals come at under half of the media's rate:** *E* ← their rate, and the publishers are told at once. An uplink is judged whenever a packet is missed.
- **For 500 ms after an uplink's fall:** the large camera's packets are not asked for, and each request repeats the limit. The same person's downlink is paced at 400 kbit/s, until a report shows whether it fell too.
- **A covered camera after a fall:** its large keyframe waits for the uplink's queue to drain. A downlink stops it for 0.6 to 1.5 s, until it sends under twice its new limit. It keeps its rung until a second of media has not fitted.
- **On a steady or just fallen downlink, over half of the arrivals behind a queue follow a loss:** the buffer overflows. *E* ← their rate over 30 ms or more, less the longest gap, if that is under 0.6 *E*. It is no longer route, and after a fall its loss starts no trial.
- **For 2 s after a downlink's fall:** a small encoding is insured despite the queue.
- **For 30 s after it, until *E* is back at three quarters:** slowed media probes at 2 *E* for 25 ms, every 500 ms. Once three have come at under 1.5 *E*, the link is the viewer's own: publishers may fill all of it, less what clears the backlog, and each probe that passes doubles *E*. One that passes sooner ends the probing. A queue of up to 80 ms leaves 0.93 of the measured rate.
- **Until the queue of an uplink's fall has gone:** the limit is the estimate, less audio and feedback, over 2.5, at which pace a browser sends its backlog.
- **For 2 s after an uplink's fall:** a large camera's missing packets are given up if they would take over 200 ms, or if its chain is broken and there is a queue.
- **For 30 s after it, until it is back:** *C*, below, is measured over the last 100 ms on the wire, and at least 8 kB.

### The publisher's limit

A packet that was sent before the one ahead of it had left the bottleneck arrives its own time on the wire behind it. The uplink's own rate *C* is the bytes of
such packets over those times, for the last 40 to 80 kB. It needs 8 kB, which a first keyframe has, and is forgotten after 30 s. It replaces the growth above:

| State | Rule | Origin |
| --- | --- | --- |
| *q* > 25 ms, and *E* > *C* | *E* ← *C* | Fitted: under half of a short buffer. |
| No queue, and *E* < *C* | *E* grows by *C* in 500 ms | Reasoned: the queue was a burst's, and the link is as it was. |
| No queue, and *E* ≥ *C* | *E* grows by 2% a second | Fitted. Jitter makes *C* too low, and so slow a rise overflows nothing. |
| No queue, but a second of 25% loss, with a repair 250 ms late and arrivals within 1,500 bytes of a constant rate | A policer: *E* and *C* ← that rate. It is undone unless the loss halves in 3 s. | Fitted. Later, 4% more loss brings *E* back to it, until 1.3 times as much arrives. |

    REMB = 0.92 · pace · (1 − p) − audio − feedback,    between 150 kbit/s and 4 Mbit/s

Chromium takes its own resends out of that. Loss behind a queue of 60 ms does not count in *p*. A new owner starts from the old one's estimate, if that was under 2 Mbit/s.

A screen caps the REMB at 1.65 Mbit/s. A viewer who loses over 0.2%, on a link that has shown a limit, lowers the cap so that a page of *P* = 150 kB leaves time for its repair:

    room = 0.84 min(E, the last limit + 1% a second) − the viewer's other streams
    wait = max_age_ms − (R + G + 6 ms) − 100 ms             (the 100 ms are fitted)
    cap  = (P / (P / room − wait) + the publisher's camera) / 2.5,    and at least 300 kbit/s

That holds if *P* takes over 600 ms in the room, from a break within a keyframe until the next one has left. It holds always if the last page, which is any frame of over 25 kB, takes over 1 s. Both times are fitted, in Chromium.
A page that waits longer than *wait* all the same brings the cap down to 300 kbit/s. While a screen is sent, loss behind a queue of 60 ms does not count as the link's.

While a screen in AV1 sends under 200 kbit/s, the cap always holds, with the last page as *P*.
If a queue has shown the limit of its uplink, the cap is also at most *C* / 2.5, but no less than 300 kbit/s and twice the camera.
A careful pace counts a screen as 1.65 Mbit/s, however still it is.

## The ladder (`allocate`)

A claim is one track for one viewer. Its rung is *top* (what the view asks for, with its cover if any), *low* (the small encoding in place of the large) or *paused*.
The rung in force is the lower of what the link and the tokens allow, and the ceiling that a lack of CPU sets. All of a link's claims make one order of steps:

1. Audio.
2. Each video's lowest rung that moves: the tutor's before students', screens before cameras, and large tiles before small.
3. Each video's top rung, in the same order.

A step costs its encodings' rates over the last second, or a screen's mean over about 6 s, since a page is no rate. A track costs nothing once its encodings have been silent for 1.5 s, though one has been needed for a second.
One that starts, or that rests because nobody needs it, counts as 1.6 Mbit/s if it is large, 120 kbit/s if small, and 90 kbit/s if audio (given). A large one that has rested counts as its REMB, if that is less.

The usable rate is *U* = *E* (1 − *p*). While the steps in force cost *M* > *U*, a deficit grows by 1 − *U*/*M* each second.

| When | The downlink | Origin |
| --- | --- | --- |
| The deficit is 40 ms, or queues recur within 8 s | Shares 0.84 *U*, less audio and small encodings, among the large ones. A tutor has a double share. | Fitted. |
| It is 150 ms, and video has waited 250 ms | Goes through the steps in order, and drops each for which *U* has no room left. | Fitted. |
| A video has been paused for 300 ms | Probes with up to 80 ms of padding, at up to 3 *E*, about twice a second. A queue or a trial keeps probes back only while the last report is under 500 ms old. | Fitted. |
| A video has been low for 1 s, doubled up to 32 s for each fall within 15 s of a rise | Probes too, but rests 0.5 s after a failure, doubled up to 8 s. | Reasoned: each failed probe delays audio, and each rise costs a keyframe. |
| *U* is 1.15 times the cost of a step and of those before it, or 1.03 times for a viewer with no picture, after the wait of the last row | Takes the step, and later steps give way. A rise from low also needs a probe that has just passed. | Fitted. A thin stream lets *E* grow untested. |
| A room has moved, and the last owner had found the link too small | Starts with that owner's rungs, and its *E* as far as a limit or the load had proven it. For 2 s it drops no step, and takes none without a probe, which is for all paused videos together. | Reasoned: first keyframes inflate each rate for that long. |
| Three chains break for lack of tokens, each within 4 s of the last | Lowers that video, unless it has a cover. | Fitted. A covered viewer's large encoding earns the tokens that repair the small one. |

Each viewer's share is a vote on the publisher's REMB, and the upper median wins. A viewer who has a low rung and a share under 350 kbit/s votes for that rate while it is on the top rung, and not at all once it has gone down. If no share reaches 350 kbit/s, all vote their shares, down to 150.
A share of 600 kbit/s or more also wins if it is the lower median, or if its viewer has no low rung. Both rates are reasoned from the small encoding's quality, and were not fitted.

Each of a claim's encodings has a role for that viewer:

| Role | It is sent | It is needed of the publisher |
| --- | --- | --- |
| Chosen | From its next keyframe on. | Yes |
| Leaving | Until reports confirm the chosen one's keyframe. A large one also ends at its first break, or after 3 s. | Yes |
| Idle | One packet in 4,000, which keeps SRTP's rollover count. | Only if a claim that the link has paused would resume on it |
| Refreshing | One whole keyframe, from 12,000 numbers after the last frame that was decoded. | No |

In a connection's first 3 s its large encodings are all needed, since its viewers may still be on their way from another relay.
