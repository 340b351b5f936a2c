# H.264

## The problem

Tablets encode H.264 in hardware and VP8 in software, and OBS and ffmpeg [publish](whip.md) nothing else. The relay rewrites nothing, so a publisher may send only what its viewers decode.
No tablet or hardware encoder was run. The saving of battery is the device's own word, and is unmeasured.

## Who sends it

| Option | Verdict |
| --- | --- |
| Every phone and tablet | A guess from the kind of device. The prototype did this. |
| **A device whose `mediaCapabilities` calls it efficient, and VP8 not** | Chosen. A join waits for the answer beside the worker's start, for 300 ms at most. |
| In place of AV1 too | A computer would lose 2 dB. It falls back to H.264 where AV1 is barred. |
| Screens too | Hardware encoders are made for cameras, and a still screen costs little power. |

The cap by quality has no curve for H.264, so such a camera spends its 1.5 Mbit/s. A curve from Chromium's software encoder would say nothing of an iPad's.

## A member who lacks it

| Option | Verdict |
| --- | --- |
| The whole room changes to VP8 | The prototype. One member costs every tablet its encoder. |
| AV1's rule for both encodings | That member would see nothing until each publisher had answered. |
| **Only the large encoding is ever H.264** | Chosen. The small one has a sixteenth of the pixels, and everyone can play it at once. |

The large one changes to VP8 while such a member shows it large, and returns 30 s later. Unlike for AV1, an observer has a say: the class loses no sharpness by it.
A publisher with no other codec is heard and not seen. The roster marks the track `unplayable`, so that the tile can say why.

## A room without it

Listing H.264 on every video's m-line would add about 330 bytes to each, in every room of Chromium. So no offer has it until someone has come who may send it.
Listing it only on that publisher's m-lines was the first plan. But a page writes its next offer from another m-line as a template, so all must agree. The first such member therefore costs each of the others one whole offer.

**Wrong guess: that any client takes a codec which comes later.** Chromium does. In the audit's first round, a pion client that had joined just before an H.264 member saw no picture of them: pion fixes an m-line's codecs when it first sees it.
So a client with no control channel, which is somebody else's, has it from its first offer.

`bench` with 100 pairs on `wifi2` for 10 s, on a quiet AMD EPYC, three runs each in turn. The CPU is of the relay and the load generator together.

| | MB on loopback | CPU, s |
| --- | --- | --- |
| 65cd58a5, before | 1,377, 1,378, 1,377 | 47.0, 44.2, 44.4 |
| 39a958a3 | 1,376, 1,378, 1,377 | 44.9, 44.2, 44.5 |

Chromium answers the question about its encoders in 2 ms. Debian's Firefox lacks H.264, and its arrival changed a camera to VP8 as it should. Freezes in H.264 were not measured on a quiet machine.

## Keyframes

A keyframe starts at the packet with the SPS, which may be inside a STAP-A or behind an SEI. The relay's history, repair and failover then need nothing new: whoever starts there has the parameter sets.
`sps-pps-idr-in-keyframe` makes libwebrtc wait for them too. Browsers send them with each IDR, and the gateway adds them for sources that do not.

## Recordings

WebM forbids H.264, so its segments are Matroska, and are named `.mkv`. The export's decoder reads both. A Go program gets H.264 only if it says that it can, since one that was written for 0.6 would take it for AV1 or VP8.
