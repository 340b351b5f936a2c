# Frames, AV1 and audio copies in the Go client

## The problem

A model that tried the product as a tutoring company wrote a recorder on the Go client. With a child on `mobile15`, the share of
sound that the tutor had concealed rose from 0.1–0.7% to 0.8–6.2% while that recorder was present. The relay rewrites nothing, so
publishers send redundant audio and AV1 only while every member reads them, and the Go client read neither. The recorder's files were also not in step:
the client hid sender reports.

## Who is offered what

Programs written for the released client take every packet for VP8 or Opus.

| Option | Verdict |
| --- | --- |
| Announce both formats always | Such a program would hand AV1 to a VP8 decoder. |
| Announce both only on request | Every program that exists goes on harming the sound. |
| Audio always, with the copies taken out before `OnPacket`; AV1 unless there is an `OnPacket` without `AllFormats` | Chosen. Taking out the copies is exact, and needs no codec. |

I first assumed that a client without `tracks` could send `features`. The released relay refuses that with a final error, which would end
lessons in a rolling upgrade. Making every Go client name its tracks would have changed which video an old program gets. So a plain client
has a parameter of its own, `plays`, which that relay ignores.

## Making frames

pion's `samplebuilder` was the obvious library. It gives up by a count of packets or a span of timestamps, knows nothing of copies, and after a loss goes on
with frames that cannot be decoded. The endpoint already follows what a decoder could play, to know when to ask for a keyframe. Frames come
out of that same walk, so a packet in order is copied once, and only those behind a gap are held. pion's depacketizers do the formats.

AV1 without its dependency descriptor has no bit for a frame's start. The marker of the packet before serves.

A copy has no sequence number. Inferring one from its age fails across a mute, where timestamps leap and numbers do not. So packets are ordered by number, and
copies are placed in the gaps by timestamp. In 200 seeded runs at 50% loss, every frame of which any copy arrived came out once and in order.

## Capture times

| Option | Fault |
| --- | --- |
| The publisher's clock, from its sender reports | A child's machine may be minutes out, and a Go publisher's reports count from its start. |
| Arrival alone | Pictures wait in an encoder and a pacer, and sound does not. |
| Reports, moved by the least offset lately seen over all of a publisher's streams | Chosen. The relay moves each report forward to when it sends it, so the offset is the clocks' plus the path's delay. |

Arrival stands in until the first report, since Chromium sends one for audio only about every 5 s. The least is over 20 to 40 s: an all-time
least would keep a clock that is 200 ppm slow 0.7 s out after an hour.

Exports of real browsers then showed that a camera's reports can be wrong, and that sound's can go out of date. [Recording](recording.md#lip-sync) has those runs, and the limits that arrivals now set.

## Against Chromium

`web/test/go-client.test.js` has both ends on `mobile15`, so 28% of packets are lost on one link or the other. In its first run of 8 s the client delivered 221
pictures and 399 Opus packets, all of which the browser's own decoders took. 0.5% of the sound was missing, and 2.3% in a second run. The browser went on sending AV1 and RED.
