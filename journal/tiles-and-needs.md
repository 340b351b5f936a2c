# Sending only what someone shows

## The problem

Every camera uploaded 1.5 Mbit/s, watched or not, and every tile fetched it whole. In a class of four on 2.5 Mbit/s, both classmates were frozen.
Now they move, the tutor has 40.9 dB, and a classmate uploads 230 kbit/s where it was 1,700. In a class of eight on 1.5 Mbit/s all seven move.

## A tile's size

Pages could already call `view`, and few would. So `auto` goes by the element. The traps were all in pages that worked before:

| A page that | Would have got | The rule |
| --- | --- | --- |
| Gives the element no size | 300×150 before the first frame, so `small`, so 320×180 for good | A box that equals its picture says nothing. It counts as small once a large picture has left it so. |
| Never places the element, and uses the track | Nothing | An element counts only once it has been in the page. |
| Hides the element until it plays | Nothing, for ever | The 2 s run only while it has a picture. |
| Stacks tiles below the window's edge | Nothing, as one of our own tests did | Scrolled away is `small`. That saves 93% of the bytes, and there is a picture when it returns. |
| Sends a camera of 180 lines | The same size at a tenth of the rate | The publisher says so, and `auto` stays large. |

A hidden tab keeps its videos: it may be in picture-in-picture, and the browser reports no layout for it.

## Telling the publisher

The relay sends `needs` on the socket, which can stall for seconds on the very links that want a cover. But a viewer who waits also makes the relay ask for a keyframe, by UDP, and the page sees that count in its statistics.
So a request starts an encoding too, until the next `quality` message shows that the socket is up to date. An earlier relay says nothing, and is sent everything.

An encoding is stopped by making it inactive, which also takes it out of the browser's sharing of the rate. We feared that the rate would have to climb again after a long rest. It did not:

| After 25 s of rest, on a clean link | First frame | Rate in the first three seconds |
| --- | --- | --- |
| A camera's tile is put back | 0.3 s | 910, 1,270 and 1,510 kbit/s |
| The same on an uplink of 800 kbit/s | 0.5 s | 410, 520 and 580 |
| A still tab, a still canvas, and one from Firefox, after 8 s | 0.5, 0.6 and 0.2 s | |

## Following the relay

The relay may lower a viewer's rung at any time, and says nothing, for the same reason. With no cover, the page compares the receivers' latest frames at each tick, and changes the element's track. That costs a gap of about 0.2 s.
Our first rule followed the encoding that had begun last. The relay sends an idle one a keyframe now and then, which would have flipped the picture, so the one in play must also have stopped.

The small sender has a clone of the camera, since senders of one track share its frame rate and size. A page that blanks its camera with `enabled` would have gone on sending the clone, so the SDK copies that at each tick.

## The price in the page

Each member now has one more m-line on each of three connections, and the SDK reads their statistics ten times a second. Eight tabs in one browser on two slow cores took 103 s to pass the test of a full room before,
and now took 130 to 180 s or ran out of time. That test now has standbys only on eight cores or more.
With eight muted tabs and warm standbys on two cores, Chromium used 0.14 of a core for each tab, against 0.10 before, and with two tabs 0.10 against 0.11. That is one reading of 6 s each, and another machine gave 0.14 against 0.17 for eight.
The statistics are read as often as before and have one more entry, while each connection has 25 m-lines in place of 17. We also tried adding both standbys to all eight tabs at once, and on two cores they were not all warm within a minute.
Offering the small encoding only once it is first needed would save those m-lines, but would put an offer and an answer before each first cover.
