# A model tested watches, deferred commands and dedicated cores

The tester was a model. It ran unchanged programs on four crowded cores, so no figure here is one of speed.

| Subject | What was played | Result |
| --- | --- | --- |
| [Watches](resuming-a-watch.md) | Four relays, 24 lessons and 400 to 900 writes a second. A member was killed, another paused for 12 s, and a relay paused for 8 s with its connections to the store reset. Once with the embedded store, and twice with three external members. | No promise was broken, every change was acknowledged, and no relay kept a deleted room. |
| Deferred commands, with `dedicated-cores` on | `failover` with 26 rooms, and its six faults | 436 checks of a resume held. The longest took 1.04 s. |
| [`dedicated-cores`](dedicated-cores.md) | As a flag, a variable and a key, beside relays without it, beside `capacity`, and with a bad value | An idle relay's limit rose from 267 to 346 among three, and from 343 to 444 among seven. |

**The find.** The relay that woke waited a second for a report of progress, though it had no stream left to give one. It now reads its sets at once.

## Leads

- **A paper stalls after a resume at 15% loss.** In seven runs of the kill in `web/test/document.test.js`, the first frame after the gap came at 0.8 to 2.7 s.
  That test judges the end of the *last* gap of over 600 ms, which came at 4.6 s in one run and at 38 s in another. It failed once in CI too, with 3.2 s.
  A frame took 40 to 180 ms to encode on those cores, which may explain the short stalls. It does not explain the long one: 67 frames in 40 s, nine of them keyframes, at 160 kbit/s and 38 ms each. Its cause is unknown.
  Three later runs of the whole file did not end within 80 s. In the one that was logged, the paper had no unbroken second in 60 s. A copy of its first three steps then resumed in 0.8 s and played on.
- `dedicated-cores` was not tried at its limit, and no deferred command on an overloaded shard.
