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

## Joins starved the media

**Problem.** Turns let a crowd in, but at the running lessons' expense. The kernel shares a core evenly among threads, so a shard beside two others gets
a third of it. When 1,000 people came to a core with 392 streams, 78% of the running frames and 64% of their audio were late.

Work now begins only as fast as the shards sleep. Prices need only be rough, since work that takes more than it paid for keeps the shard awake. The runs below are
on a busy EPYC machine whose cores' speed swings by half, so single figures say little.

| Tried | What happened |
| --- | --- |
| Pace accepts, dials and handshakes, each by itself | Worse than nothing: 1,624 of `rush` never got in. Sessions opened faster than their handshakes, and were abandoned. |
| Charge each session to the door, and let the owner's handshakes run | Running frames 0 to 24% late. |
| The same, with the shard ten nice levels ahead | 0 in five runs of five. |
| No priority, but stop at 95% busy, and a least rate of 2% for 5% | 0 in three of three, when the crowd took a second to come. 0.4 to 18% when it came at once. |
| **A deposit with each dial, and 16 MB of headroom for the collector** | Without priority and at once: 0, 0, 0 and 0.16%. |

The last row came from a trace. A session was charged only once the store had answered, so 83 dials passed in 157 ms, and a heap of some megabytes was
collected twenty times a second. I had blamed the price of an accept, and changed it twice for nothing.

Priority needs a privilege. Lowering all other threads does not, but would put heartbeats behind every other process on the machine, so it was not built.
Without priority, a core that was already 80% busy in a slow spell still paused 10 to 18% of the video in some runs.

On a quiet machine, `on-the-hour` had no late running frame in three runs with priority and three without. A refusal took 1.0 to 2.0 s at the median, and 4.2 s at most.
In slow spells on the busy one the median was up to 10 s: a refusal costs 1 ms, spread over the WebSocket, the store and JSON, and only a tenth of a core was left.

**Order.** A line in strict order that is longer than its clients' patience serves only those about to leave. Whoever has waited 1.5 s therefore goes behind the rest. Dials
wait before the WebSocket's handshake, so an abandoned one costs little, and a lesson's members share one place. Leaves are paced too. That was reasoned: in the runs
made for it, the joins' harm hid any difference.

**Three relays on three shared cores,** with one shard each, 200 running streams and 800 joins:

| Spare time is | Running frames late | Rooms moved |
| --- | --- | --- |
| Counted over all the process's cores | 34, 53, 75% | 172 to 1,212, as relays took each other for dead or starved |
| The same, and less while goroutines wait for a processor | 52, 77% | 494, 605 |
| The shards' cores only | 52, 0.07, 0.03% | 619, 0, 0 |
| **Both** | 0.02, 0, 0% | 0, 0, 0 |

With a core each they had no trouble under the first rule. With three shards each on the same three cores they admit too much, and still collapse.

## Idle connections

22,000 idle connections under a limit of 20,000 descriptors took them all. In my run the old relay lived, but joins took 7.5 s. A limit that makes newcomers wait
would keep it alive and still lock everyone out, so a full port closes its oldest idle connection. Joins during the flood then took 0.3 to 0.5 s, on the public port
and on TURN's. A flood that sends one byte on each connection is not idle, and locks newcomers out until its 14 s are over.

**Joint gains.** These were measured only together, so no part's own share is known: the deposit and the collector's headroom.
