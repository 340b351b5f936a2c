# Going by what a browser can do

## The problem

The SDK had one flag for Chromium, and four tests of the user agent. Safari got no worker, so it sent no copies of its sound. It had no cover, kept connections, bond or reports on request either.

## What replaced each test

| Decision | Was | Now |
| --- | --- | --- |
| The worker, copies and kept connections | Chromium or Firefox | `RTCRtpScriptTransform` |
| The cover in the worker; still and turned tracks | "Chromium" | A real `MediaStreamTrackGenerator`, which that flag had been |
| The cover on a canvas | Firefox | `requestVideoFrameCallback` and a canvas that reads back. A cover that shows nothing for 3 s is given up, as before. |
| Whether a frame is RED | Its `mimeType`, which Safari has only from 26 | Its payload type, or its first byte |
| Sending AV1 | Chromium | The sender's codecs |
| No AV1 camera on a phone | Android | A coarse primary pointer, which takes in iPhones and tablets |
| Waiting out a [withdrawn picture](withdrawn-pictures.md) | Not Chrome | No track generator. That is a proxy, and errs toward privacy. |

Safari has a track processor and generator in workers, but its `VideoFrame` has no `metadata`, and so no RTP timestamp. It gets the canvas.

**One test of the engine is left,** in `abilities.js` and in the dialler. Gecko has its own ICE, SDP, senders and WebSocket back-off. A page could find each difference only by a call of several seconds, or by failing dials.
It now names the exception, so an unknown browser is taken to have libwebrtc's behaviour. For Safari that is read, not run. If it ignores a bond's steering, its way up is one connection, as it was.

## What it gained

Safari cannot run on Linux. The stand-in is Chromium 156 without what MDN's compatibility data of December 2026 says that Safari 27 lacks, without capture times, and without AV1.
It shows that the SDK needs none of those. It says nothing of WebKit's own faults, such as whether an element that is not on the page gets its frame callbacks.

Firefox's camera in AV1 had 37.5 dB at 29.5 frames a second, against 31.5 dB at 26.6 in VP8. That is one run of 15 s each of `fromfirefox`, on four busy cores. A frame took 13 ms to encode, for 10.
Its screens stay in VP8. Recent Gecko source shrinks a picture to fit the offer's AV1 level, which is about 720 lines, and our Firefox had no screen to capture.

In three runs of `asafari` at the full frame rate, the stand-in froze 0.2% and concealed 0.24% at 39.7 dB in VP8, and its own voice lost 0.75%. The SDK before this was not played in that cell.
Six more runs froze 2.0% and concealed 0.14% at 37.2 dB. Four of those shared an overloaded host, and the encoders averaged 26 frames a second.
