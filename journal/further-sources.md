# A tab's sound, and each link's quality

## The problem

A shared tab was silent. A connection's tracks were fixed by its first answer, and a room that shares no sound must not pay for it.

| Option | Cost |
| --- | --- |
| A fifth m-line for everyone | A sender and about 500 bytes of SDP on each of three connections. A relay of 0.6 refuses the dial. |
| Mix it into the microphone | A mute and a lock could not tell the two apart, and nor could a recording. |
| Dial again with a longer layout | A gap in the tutor's voice and picture, and three handshakes |
| Add the m-line to the running connection | Chosen. The others were not built. |

The client's `state` asks. The owner adds a seat that the client holds, and the standbys follow by the mirror. In Chromium the sound resumed 0.5 s after its relay was killed.
With both members on `mobile15`, none of 15 s of a tone was concealed, at 138 kbit/s, and it resumed after 0.55 s.
After a cold failover it needs a second offer, which was not timed. [The audit publishes it](testers-of-react-and-shared-sound.md), and the checker of `bench` does not.

The SDK of 0.6 throws on a roster with a source that it does not know, and a Go client of 0.6 takes it for a video. So only a client with `more_sources` is told of one.
That word is all that other rooms pay: 13 bytes in a dial, and 20 for each guest in a mirror.

It has the screen's permission, so the record is unchanged. It shares the screen's media stream and buffer, so the browser keeps the two in step.

## Adding another source

1. In `internal/track`, add it to `Publishable`, and raise `MaxStreams`. If it has a permission of its own, add it to `Sources` and `AllSources`, and lengthen `Denials` and `Unlocks`.
2. Give `protocol.State` a flag of its name, in `Sends` and `Without`.
3. In the SDK, add it to `FURTHER` and `TrackSource`, and give it a device in `devices/local.js`. Seats, senders and offers follow those lists.
4. A video also goes in `track.Videos`, and needs its share of the rate in `Publisher` and `endpoint`, and its place in an export. A further m-line has one encoding, in VP8, and is not on demand.

## Quality

`person.quality` is in the roster, and absent while it is good. A field in each `quality` message would come too late for `lost`, and cost bytes every 2 s.
The relay already probes a quiet client every 300 ms, so 1.5 s without a reply is `lost`. Upkeep comes only every 2 s, so a silence of over 600 ms starts a timer, which a good link never does.
The worst case is 2.7 s by a test in virtual time. Two cuts in Chromium showed after 1.9 and 2.0 s.
A link stops being good with one sample, and any other change needs three in a row. A loss that is unknown shows as `unknown`.
A roster says nothing of a link that has yet to be sampled. So the SDK takes its silence for `good` only 4.2 s after a join, a move or a `lost`. Until then it keeps what it knew, or `unknown`. That costs no byte.
[Having the relay say `unknown`](variants/unknown-quality-in-rosters.patch) was built twice. It is exact, for one more roster in each stay and each failover.
Those rosters reshuffle the simulator, and seed 5/5 of `TestLoadEvensOutAfterARelayReturns` then still moved rooms at its limit of 28.4 s, both times. Without them that run ends at 26.75 s. So the balancer's end is near its limit, which is not fixed.
While a relay rations packets it probes only some rooms, so a client that neither gets nor sends media may then be shown as lost. That was not run.
