# A member who lacks a format

## The problem

One member without AV1 put every video on VP8, which costs 2 dB on a camera and 4 dB on slides. An observer had no say, and so got nothing: a parent whose phone lacks AV1 saw no picture.

## Options

| Option | Verdict |
| --- | --- |
| Transcode | The packets must be the publisher's. |
| Publish both codecs | It doubles the uplink and the encoder's work. Not built. |
| Give an observer a member's say | A parent would cost every student 2 dB. |
| Give such a member only the small encodings | A student would see the tutor at 180 lines. It is the rule for observers. |
| **Choose the codec for each encoding** | Chosen. |

Each encoding has its own m-line, so an offer can ask for AV1 on one and VP8 on another. While anyone lacks AV1, small encodings are VP8, so there is always a picture to show.
A large camera is VP8 only while such a member shows it large. When a tile grows, they keep the small picture until the publisher has answered. The camera returns to AV1 after 30 s, since each change costs an offer and a keyframe.
So the gain is for cameras that this member shows small and another large. If everyone shows the speaker large, there is none.

The owner tells its standbys which encodings it keeps. An older standby ignores that, and asks for VP8 everywhere.

A screen has no small encoding, so an observer does cost the class its AV1 there. On 1 Mbit/s that would freeze a student's slides [35% of the time for 7%](av1-screens.md).
So while one of the class has had such a link in the last two minutes, the observer goes without. Those limits come from that table, and were not tuned.

Sound has one encoding. An observer without RED now ends the copies, as a member does, since otherwise they hear nothing. On a path at 15% loss the class then conceals about 1.5% for 0.2%.
That is rare: the Go client plays RED, and Firefox [converts it](copies-in-firefox.md) unless its page forbids the worker.

## What an observer with AV1 costs

[In `a` it was 0.4 dB](permissions.md#what-an-observer-costs), on four noisy runs. Reading the code gave two causes. The observer's broken chains drew a large keyframe every 10 s, though they had the small picture.
And watching that picture raised it to 30 frames a second, which [makes a worse cover](cover.md#frame-rate) for the class. A covered observer now waits until the class has had no keyframe for a minute, and has no say in the frame rate.
The two were not measured apart.

On six seeds, side by side, the student had 40.95 dB with no observer and 40.96 with one, at 3.0 keyframes a minute in both. The old rules were not played on those seeds, so the 0.4 dB may have been noise.
With an observer who lacks AV1, a student on a clean link kept 42.8 dB, in three runs of `fsafariwatched`. The observer had the small picture, frozen 0.5 to 1.8% of the time at 15% loss.
