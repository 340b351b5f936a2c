# Thresholds: the browser SDK

These are the exact rules behind [the manual's page](../../docs/sdk-internals.md), with their reasons, as of cluster version 4. The code has the last word.

### Changes of encoding

With or without loss, the cover makes every change between a camera's encodings. It shows a frame only if that was captured after the one on screen,
so the picture never steps back in time. If the new encoding lags, the picture waits for it. After a change to the large one, Firefox and Safari go on drawing that tile on a canvas.
A browser with no cover applies the same rule ten times a second, so a step back is possible there.

The order comes from the sender's capture times. Chromium carries those in its frames. With another browser at either end, the relay supplies them, and the first change can wait up to 2 s for that.
A camera track that the page makes itself, as for a blur, keeps its full frame rate as a cover, which is then a little softer.

## Failover

It learns of a takeover from whichever of these comes first:

| Sign | In a hidden tab, whose timers tick once a second |
| --- | --- |
| The new route, on the first standby's WebSocket | At once |
| Someone's first packet on a standby's connection | At once |
| The new owner's keyframe request, in that connection's statistics | Within a second |

In a visible page, a tick that comes late counts as 250 ms against the machine's time limits. So a page that is short of CPU does not blame its relay.

## Capture

A microphone sends 50 packets a second in speech, and about 5 in a pause, or 10 on a lossy path. The browser's encoder decides what is a pause, and may find none in a noisy room.

A camera in AV1 keeps its full size until that has cost five seconds' worth of frames. The browser then lowers its resolution as usual.
A camera of 180 lines or fewer has no smaller encoding. If two elements show one track, the larger decides its size.

A page's own screen track gets the `contentHint` `detail` if it has none. While it gives no frames, its last one is repeated for latecomers.

If the device under a page's own track is unplugged, that track goes off with a `deviceerror`. On a touch screen, the old camera is closed to make way for one that is busy,
so the same happens if the new one still cannot be opened.

A relay forwards no track that its publisher has switched off. If it has not confirmed a switch within a second, the SDK tells it again on a new socket.
