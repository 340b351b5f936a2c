# Streams that send nothing, and numbers that jump

A review reproduced four faults that no scenario showed, because every stand-in always sent, in order, to relays on one clock.
The scenarios got `camera`, `microphone` and `mute` first, and each simulated relay a clock of its own.

## A stream that is off

A stream that had never sent counted as 1.6 Mbit/s for ever. In `storm-muted` the pace after the outage followed that, and the
peak load was 2.90. The review's cure was to let the guess lapse. We chose instead that a stream counts for nothing until its first
packet, and gets the guess again each time that it wakes. A lapsing guess would still have raised the estimate for good, and would
not have covered a stream that returns. The peak is now 1.04 on four seeds. On twelve seeds of twelve other scenarios, no median moved
beyond the range between seeds.

The same mistake was in three more places:

- Cameras that were off took shares of a slow link, and could be the ones that were paused.
- Each was asked for a keyframe every second, which kept its limit empty for the moment when it came on.
- A class that muted in mid-lesson made every viewer probe its link at once, as if the first guess had been wrong. A new test
  peaked at 1.22 for that reason.

## A long mute

The send time in a packet wraps every 64 s, and was placed by the packet before. It is now placed by its own arrival. Looking for
others of the kind found that heavy loss just before a mute counted as lasting through it, and also cut the publisher to 181 kbit/s.

## A crowd on many relays

The dip that drains a full queue took its phase from the process's clock. It now goes by the time of day. The simulator gives each relay
an error of up to 50 ms, and the test also plays the crowd with no common time, where it must fail.

## Numbers that jump

A viewer's SRTP must see one packet in every 32,768 numbers. The review proposed to bound a stream's advance by the time that has passed.
That lets a publisher wait 20 s, jump 20,000, and do so again, so that one lost packet still costs a viewer its connection. The bound is
therefore in packets: 8,000 numbers may be skipped, and each packet earns three back.

One case is left. If a stream crosses its wrap far faster than usual just as a viewer starts, and that viewer loses all that came before the wrap,
the viewer reconnects once. Blaming the publisher there would let a viewer end a tutor's connection by withholding its reports.

## A short mute

After a mute of 1.5 s, Chromium listeners played the sound up to 0.9 s late for half a minute. The SDK muted by taking the track off its sender. That stops the sender's RTP clock,
so the next packet looks 1.5 s late, and the listener's buffer grows to match. The relay may not rewrite a timestamp. We tried each way to mute between two connections in one page:

| Way | The clock | Packets in a mute of 1.5 s |
| --- | --- | --- |
| No track | Loses 1,490 ms in Chromium, and 1,477 in Firefox | 0 |
| A disabled track | Runs on | 75 |
| An inactive encoding | Runs on | 0 in Chromium. Firefox ignores it, and sent 76. |
| **Both, with a disabled clone** | Runs on | 0 in Chromium, and 76 of silence in Firefox |

The clone leaves a page's own track alone, and is what keeps a muted Firefox silent. Sending silence for only a few seconds would move the fault to a slightly longer mute.
The sound now takes 80 ms before such a mute and 79 ms after it, against 124 and 694.

[Kept connections](bugs/moves-in-a-row.md) must be silent, so the SDK's worker now drops Firefox's silence, in a mute too. With no microphone open, Firefox's silence is a clone of the m-line's own receiving track.
