# A crowd of joins

**Problem.** I overloaded three small relays by accident while rehearsing faults, and 40% of their people never came back,
though the faults were over. One relay had opened 47,522 sessions and finished 4,593 handshakes. It reproduced on one machine:
3,000 people join one core within a second (`bench rush`, `--relay-cores 6 --relay-arg=--shards=4`), 141 get in, and then nobody, for good.

Nothing bounded the joins under way. They shared the core evenly, each took longer than its client would wait, and the
client started again. All the work went into sessions that were abandoned before their handshake.

| | in after 20 s | join p99 |
| --- | --- | --- |
| before | 141 | never |
| running handshakes go before new ones | 195, 369 | never |
| 128 joins a core under way, and the rest wait in order | 3,000 | 18.8 s |
| **both** (9dcbc68) | 3,000 | 11.0 s |

One run each, but for the second row.

**Wrong guess.** I blamed the handshakes: 1,024 of them queue for one worker, each repeating its flight three times every 100 ms. Fixing
that alone changed little, and the profile showed the time going to admission and signalling. It does pay once those are bounded.

A turn ends when the media connects, when the session ends, or after 3 s. Without the last, clients that never connect could hold
every turn for 30 s. At 1 s, a relay that manages fewer than 128 joins a second on a core would again take in more than it finishes. I
reasoned that, and the 128, and tuned neither. Clients that never connect are thus admitted at 43 a second on a core.
