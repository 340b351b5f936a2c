# The SDK in an app

## The problem

Children use tablets and apps, and the SDK needed a DOM. React Native has libwebrtc with no browser around it. No phone could be run, so a model read the source of
react-native-webrtc 155 and React Native 0.86, and `web/test/clients/like-react-native.js` gives Chromium what it found. `@roamhq/wrtc` is the real native client.

## The cut

`People` is where the core ends. `Seat` has what the roster says of a person, and a subclass plays them: `ElementSeat` in a page, `StreamSeat` in an app.
`Lesson` became `LessonCore` (the stay), `LocalDevices` (devices, effects and permissions) and a page's host of 25 lines.
The core reaches WebRTC and the page's few helpers through `platform.js`. `imports.test.js` lints all that the native entry imports against a list of globals.

A prototype tested `IS_PAGE` throughout the core, and read the abilities on import. That fails in a real app, whose `registerGlobals()` runs after the imports.
So the binding is an argument, and `native/peer.js` mends its gaps in one place.

Reading the source found faults that a prototype on a stripped Chromium had passed:

| In React Native | It would have |
| --- | --- |
| `degradationPreference: undefined` throws in `toJSON` | Failed every video's `setParameters` |
| `URL.origin` is empty for `ws:` | Lost the owner's address |
| `new URLSearchParams(another)` copies its private field | Given every socket the number 0 |
| No `TextDecoder`, `DecompressionStream` or `crypto` | Failed on import, or at the first compressed offer |
| No `getConfiguration` | Failed a growing TURN bond |
| `stop()` does not release a device | Leaked each camera |

For the compressed offers, the choices were no control channel, a flag through each of the relay's writers, a dependency, or 100 lines of inflate. The last keeps the channel, and the SDK free of dependencies.

## AES-CM

`@roamhq/wrtc` has no AES-GCM. Chromium picks AES-CM when it is offered, so only a client that asks gets it. Sealing 1,150 bytes takes 3,170 ns against 570.
The library's CTR is quicker but allocates for each packet, so the key stream is made block by block.
The flag is in the session's configuration and not in the answer, so that a handshake may still begin before the answer.
The tag is 6 bytes shorter, and the budget counts that: small packets would otherwise earn 6% too much for large resends.

## The voice

libwebrtc's own RED copies the last N frames, by a field trial. The prototype had 1.7% concealed with one copy, and 0.8 to 1.2% with six.
The page's six reach back 180 ms, and so do nine in a row: 0 to 0.5% in every run, at 185 kbit/s. The SDK sends them only on a lossy path that has room, by answering a reordered offer.

## The picture

The stand-in is on `mobile15`, and watches a page on a clean link. A freeze is a gap of over 200 ms. The machine was shared, and a run of 30 s has few freezes, so each figure is rough.

| Design | Frozen, % | Note |
| --- | --- | --- |
| Nothing | 4.6, 2.3, 3.0 | |
| A buffer of 250 ms, forced by a field trial | 1.6, 1.8 | Clean links would pay it too |
| A cover, chosen by `framesDecoded` | 4.0, 2.9, 4.1 | Each stall is seen before it is known. It is in f40c991b. |
| Both | 2.0, 3.4, 4.8 | |
| A buffer by the relay's `playout-delay` | 1.1, 1.7, 4.3 | What is left is waits of 500 ms for a keyframe |
| That, and a cover chosen by `framesReceived` | 1.0, 2.8, 2.3; and in 60 s of new seeds 0, 2.4, 0.3 | Chosen |

The wrong guess was that a cover cannot work from statistics. `framesReceived` counts a frame when it enters the buffer whole and in order. So with a buffer, a stall is known before it would be seen.
One run of 40 s each, for comparison: a page had 0% frozen and 0.3% of its voice concealed; the stand-in with no field trial 2.3% and 2.4%; `@roamhq/wrtc` 2.9% and 1.8%.
Longer frames by `a=ptime` might help those two, and were not tried.
The price is 23 to 35 changes of stream a minute. Each is a new `streamURL`, and whether a real `RTCView` blinks at that is unknown.

## Failover

With all three clients on `mobile15` and four idle cores, 12 of 12 kills, pauses and cuts resumed within 2.03 s.
With a second browser test and a compiler on those cores, a kill took 1.8 s, a pause 2.3 s, and a cut 3.7 to 4.4 s, the React page as much as the others.
An app keeps no connection through a move, since that needs a clone of each track.
