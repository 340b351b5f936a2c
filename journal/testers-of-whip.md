# A model tested WHIP and H.264

The tester was a model that had not written the code. It ran `dev` and gateways as separate processes, with ffmpeg 9, Chromium and Firefox, on four cores of a busy machine.
The source was a file with a flash and a beep every 2 s. A proxy on its UDP path lost and delayed packets, and a script measured each flash against its beep in the export.

## What was tried

- 22 offers, tokens and roles. Each bad one was refused within 20 ms, with its cause, but for three that were taken: a wrong clock rate for VP8 or Opus, and a port of 0. Those are now refused too, unless the line of port 0 is `bundle-only`.
- 15 kinds of stream: one track alone, High with many slices, OpenH264, interlaced, portrait, a change of size, 1080 lines at 3.6 Mbit/s, intra refresh, two PPSs, and Opus of 2.5 and 120 ms.
- Five bad links from the source, viewers on 400 and 1,000 kbit/s, a source that restarts, and a pause of the source or the gateway.
- A tablet in H.264, ffmpeg as a screen and Firefox together, through a killed relay, to a member's export and a parent's link.
- The installers in a fresh clone, and the tests of the gateway and of H.264 there. GStreamer's packages were already on the machine, so their list was only resolved against an empty one.
- The builder's changes to seven older tests. None is weaker.

## Finds

**Sound and picture were out of step.** The gateway read no sender reports, and the Go client dated each frame by when it was written.
Sound is reported every 5 s, so it kept a stale date for that long. And when sound ran ahead of time, the export moved up to a minute of it back, without the picture.

| How late the picture was, in ms | Before | After |
| --- | --- | --- |
| The manual's command, in its first 4 to 6 s | −630 to −400 | within 40 |
| `libx264 -bf 0`, which sends its lookahead at once when it ends | 770 to 980, throughout | within 40 |
| A queue that grows to 800 ms and drains | up to 840 | within 45 |
| 15% loss in bursts | up to 230 | within 65, but for one flash of 356 at the start |
| Video 400 ms slower than sound | 440 | 380 until the reports at 5 s, and then within 25 |

`whip/clock.go` now dates each packet by the source's reports and its quickest packet, and `SetCaptureTime` puts that in the client's reports. Media may gain on time by 2%, which the export leaves alone, and otherwise waits.
The first second is exempt: holding a live source's backlog would leave it as delay. A session that ends first plays what it holds.

**Wrong guess:** that the lookahead made the pictures late. On the wire the two tracks were within 30 ms, and the archive was nearly right. The burst at the end had moved all the sound before it.
**Wrong first try:** the limit of 2% also applied to what the reports correct, so a slow picture took 20 s to fall in step.

**With two picture parameter sets, nobody saw the picture and its recording could not be decoded.** The gateway kept only the last PPS, and so did pion's payloader in the Go client. Both also dropped one that changed between keyframes.
The stream was x264's with a second PPS added, which ffmpeg decodes without complaint. No encoder here makes one by itself. Sets are now kept by their IDs, and each has its own packet.

**`make test` in a fresh clone failed with ENOENT,** since only `.ci/run` installed the newer ffmpeg. Both now do.

**Fixed later:** [a source that has fallen over a second behind](variants/source-that-fell-behind.md).

## Leads

- ffmpeg sends the first 0.5 s of a file at once. If that begins a recording, the export has no time to put its sound in.
- ffmpeg's first sender reports come before its media, and are dropped, since their SSRCs are not yet known.
- With `-intra-refresh` there is one keyframe, so a source is heard and never seen. Only the gateway's log says why.
- At 5 frames a second ffmpeg sends its sound in bursts, and Chromium concealed a third to two thirds of it. The manual's `-g 30` is then 6 s.
- A small tile does not say that the browser cannot play its video.
- Not tried: OBS, a cluster at version 3, a lesson of hours, and how well GStreamer or a browser keeps in step as a source.
