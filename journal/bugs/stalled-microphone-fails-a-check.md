# Two tests of moves measured the machine

**State:** fixed, but for what is under "What is left". The product was not at fault.

**Found by:** CI, while the host took up to 60% of the CPU. A model traced both.

## Clocks

**How it showed:** `web/test/clocks.test.js` said that a sound's clock had lost 1.5 s, and once 4.7 s, at the first reuse of a connection.

**Cause:** with no sound card, a browser's microphone skips the time for which it is held up. With random stops of the browsers, Firefox's timestamps lost about a quarter of the time, alike on connections in use and at rest.
So did an element that played another microphone and had nothing to do with the SDK. A listener sees a whole rest as one step, which held all of that loss. Chromium loses it only while it sends.

**Fix:** each speaker's page notes what its device has not delivered, apart from the SDK, and a step is judged beside that. The bound is the same. An SDK that gives Firefox no track without a microphone still fails, by 2.3 s.
The last check now compares with the connections as they were before the first move, since a slow join may have replaced one.

With each browser process stopped for 30% of the time, in stops of 20 to 300 ms, ten runs were judged both ways. The old check failed all ten, and the new one three.

**What is left:** the listener notes a packet as it plays it. With those stops on top of the host's, it was itself over 1.5 s late, in pictures too.
And once, in a run of 107 s, all tabs lost their kept connection. Probably the former owner was not named again within its 6 s.

**What failed:** we first suspected the Go client's dating of sound by abs-capture-time, which had just changed. This test has no Go client. An `AudioContext` is no witness, since Firefox's stands still with no sound card.

## Moves on TURN

**How it showed:** `web/test/moves.test.js` twice heard no sound within 3 s of its third fault.

**Cause:** that fault is the slowest, since the next relay's connection is often not up yet. Its 3 s held the host's steal, eleven packets of a stalled microphone, and the test's own polling.
In one trace the sound played after 2.9 s, the test saw it after 4.9 s, and the host took 2.8 s of those from each core.

**Fix:** the page notes when it first plays the new relay's sound, and the host's steal is left out of the 3 s, for pictures too. The eleven packets must still come.
With [the ticket for a connection that is not up](moves-in-a-row.md#on-turn-with-every-websocket-stalled) taken out, it fails with 6.0 s.

**Cost:** while the host takes over half of a core, such a wait for a timer could pass.

**What failed:** we guessed that three faults had spent the client's twelve requests for tickets. It had made two at most.

**Since then:** no test reads stolen time, and [only the runner allows for it](../one-excuse.md).
