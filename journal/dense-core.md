# A dense core: the plan, a detour, and the core as built

The aim was 1.4 times the streams a core on sockets and 2.1 times on the fast path, both over 9cdb8be on sockets. Figures are measured unless marked.
The plan comes first, as it was written. It expected about 1.3 and 1.85. [The first attempt](#the-first-attempt) left it at its third step.
[The second](#the-dense-core-as-built) built the rest, and shows why the aim is out of reach.

## Where the time goes

One relay on one EPYC core of a busy virtual machine, across [the rig's](../tools/rig/README.md) veth pair, with 330 streams of `capacity`'s mix and plain clients.
`perf record -C CORE -e cpu-clock -F 1999 -g` ran for 9 s, in three alternate runs. The unit is microseconds a stream-second.

| | Sockets | Fast path | Roof on the fast path (computed) |
| --- | --- | --- | --- |
| Polls and receiving | 457, 467, 507 | 214, 235, 216 | 140 |
| Sending | 513, 530, 562 | 344, 358, 351 | About today's, for as many messages |
| SRTP | 201, 199, 214 | 199, 195, 204 | 120 to 165: Go's cipher, all in the cache |
| The media core | 295, 309, 337 | 314, 303, 337 | 120: today's code, all in the cache. 42 with no policy. |
| Prefetching | 116, 131, 136 | 123, 98, 113 | 15: 2,800 lines at 5 ns |
| The shard, and its waking | 82, 96, 93 | 86, 82, 91 | 30 |
| Other threads, and the store | 185, 186, 202 | 188, 197, 196 | 60 |
| **All, the mean** | **1,940** | **1,480** | **About 800** |

An earlier profile on a slower day had 2,630 and 1,970, in much the same shares. So only ratios carry over.

The kernel's part alone allows 1.9 times on sockets and 3.3 on the fast path. For the aim, everything else must fall from about 920 to 350. The core is under half of that 920.

## The guesses, measured

**Is the core slow for its code, or for the cache?** For the cache. `sim` plays each lesson alone, so its core is always warm. On the same scenario it took 114, 120, 124 and 125 µs.
The real relay takes 430 with its prefetching. So layout can win up to 310 µs, and fewer instructions at most 80.

**What does a turn read?** A person with one video and one sound has 7.2 KB of listed state, or 112 cache lines, and all of it is prefetched for each turn that has an arrival.

| Object | Bytes | Of which policy |
| --- | --- | --- |
| `Peer` | 2,736 | Two estimators of 592 and 496, the allocator, and 168 of settings |
| Two `stream`s, two `subscription`s | 1,280, 624 | Keyframe policy, pages, the ladder's sources |
| `Session`, `srtp.Receiver` | 760, 240 | ICE, DTLS and TURN |
| Two ciphers | 1,520 | Each uses about 430 |

**Are most packets untroubled?** Yes, but not on the links that matter. These are counts from an instrumented `sim`. A packet is troubled once any copy is lost, suspected, unreported, overdue or repeated.

| | The mix | `clean` pairs | `wifi8` | `mobile15` |
| --- | --- | --- | --- | --- |
| Troubled packets | 11% | 3% | 23% | 40% |
| Records that repair's scans visit, for each first send | 3.8 | 1.5 | 12 | 26 |
| Of those, settled or untroubled | 81% | 98% | 73% | 66% |

So records for trouble alone save two thirds of the visits even at 15% loss. But they must be cheap to make, and need room for every packet in an outage.

**Does policy run too often?** A stream-second has 125 packets in and 234 out, 83 runs of the send loop, 48 scans, 695 calls of `insure`, 9 reports and 6 upkeeps. The pace is worked out 83 times, from
inputs that mostly change 15 times. But 93% of those runs send something, so **skipping idle peers would gain nothing.** That was a wrong guess.

**Can SRTP reach the 90 µs that was once computed?** Not with Go's cipher. A seal takes this long, in two runs:

| Bytes | Warm | Cold key | Cold payload | Both |
| --- | --- | --- | --- | --- |
| 1,150 | 377, 531 ns | 815, 893 | 761, 624 | 967, 952 |
| 160 | 125, 156 | 476, 556 | 341, 387 | 645, 638 |

That makes 120 to 165 µs when warm. Only wider instructions would give more, and we write no cryptography. A cold key costs as much as a packet, so keys must stay in the prefetch.

**Does `sim` notice a small change?** Yes. `lossy`, `storm` and `thin` print the same bytes from run to run. `lossy` and `thin` both changed when one constant moved by 1 µs, and when one timer was rounded to a tick.
So equal output is a strict test, and a step that means to keep it must keep every timer's exact time and the order of random draws.

## The layout

A room has a few flat arrays, made again when a peer or a view changes. Their items hold no pointer, and name each other by 16-bit indexes. They are plain Go slices of structs, with no arena and no `unsafe`.

| Array | One for each | Holds | Lines |
| --- | --- | --- | --- |
| `senders` | Peer | When it is next due, the pacer, the bucket, the next transport-wide number, and policy's orders | 2 |
| `inputs` | Stream | SSRCs, the ends of its log, the open run, the newest keyframe, the newest broken number | 2 |
| `outputs` | Subscription, by peer | Its input, the next number, the SRTP base, the RTX index, role and rank | 1 |
| `legs`, in the shard's room | Peer | The socket address in the kernel's form, the fast path's ready frame header and its generation, both salts, and each SSRC's replay window | 3 |

| Ring | Item | Bytes |
| --- | --- | --- |
| A stream's log | Birth, place in history, sizes, state | 16 |
| A peer's ledger, by transport-wide number | Today's `feedback.Send` | 16 |
| A subscription's fates | The first copy's place in the ledger, or the index of a trouble record | 4 |
| A peer's trouble records | Today's `delivery`, in the order of their numbers | 16 |

Times stay in nanoseconds, or results would change. That rules out the 8-byte ledger of the first sketch.

**Keys.** The library hides its cipher's type, so each stays an allocation of its own. The prefetch takes only the round keys and the table that are used. A person then has about 26 hot lines in place of 112, and 16 of them are keys.
Copying a cipher into the block would need `reflect.NewAt`. Try that last, and keep it only for 1% or more.

**Receiving.** One table gives a source address its room and leg, as two small numbers. Today a map of 32-byte keys gives a `Session`, whose cold fields cost 24 µs in `handle`.
In the room's turn, a packet is decrypted straight into history, which is committed only if the packet is kept.

**Sending.** A packet is sealed from history into the outbox, as today. The message takes its address or frame header from the leg, which saves the next hop's map (17 µs on the fast path).
The core stays pure: it names a peer by its index, and knows no key or address. `sim` implements the same `Output`.

Everything else stays in today's objects, which only reports, upkeep and commands read.

## The boundary between policy and bookkeeping

**Bookkeeping** is what each packet does, and what the promises rest on: history, numbers, the ledger, the bucket, the age limit and the pacer. It has no tuned constant.
**Policy** is the estimators, the ladder, keyframe requests, and the odds and ranks of repair. It may hold pointers and be as large as it likes.

| Policy | Runs on | Reads | Writes |
| --- | --- | --- | --- |
| `bwe.Estimator` | A report, an upkeep, or the end of its orders | The report's slice of the ledger | The orders: a pace, whether it probes, and until when both hold |
| `bwe.Uplink` | A full batch of arrivals, and before anything reads it | Each arrival's time, size and gap | The publisher's limit |
| `allocate`, `keyframe` | An upkeep, a view, a keyframe, a break, a probe's end | Each input's byte counts | Each output's role and rank |
| Repair | A packet's first trouble, further word of it, or its timer | One trouble record, and the link's odds | When it is due, its rank, and the tokens that it must leave |

Three rules follow for whoever changes policy before then:

1. Add no call to the path of a packet. Ask for a field in the ledger or in an arrival.
2. A decision that changes with time alone must be able to say when it next changes, as the end of a probe or of a dip can.
3. Policy never sends, and never touches the bucket or a number.

## The steps

Gains are computed, in µs of the profile above. Time each in the real relay, with both builds [sharing one core](cache-misses.md#measuring-3-on-a-noisy-machine), and drop a step that gives under half of its figure.

| | Step | Sockets | Fast | How results are shown to stay the same |
| --- | --- | --- | --- | --- |
| 0 | `sim --counters` prints a hash of every packet that the core sends, with its time, index and expiry. A script compares two commits on every scenario that `sim` plays. | 0 | 0 | It must differ for the two small changes above. |
| 1 | Other threads: `capacity.Idle` (18), the search for unheard members (17), signalling's upkeep and writes (29), and the wakes that these cause (36). | 90 | 90 | Outside the core: `bench`, with its faults. A relay of many cores shares some of this out already, so profile one first. |
| 2 | Draw the boundary: orders, and batched arrivals. No data moves yet. | 15 | 15 | Equal hashes. For one commit, each tick also works the pace out the old way, and panics if the two differ. |
| 3 | `senders`, `inputs` and `outputs`. The prefetch takes those arrays, and policy's objects only before a report or an upkeep. `ListState` goes. | 130 | 130 | Equal hashes. |
| 4 | Trouble records. The oldest untroubled packet alone sets the timer, and history is freed by a cursor. Scans, `OnSentFirst`, `AddOwed` and their prefetches take 105 today. | 65 | 65 | Equal hashes, if scans keep their instants. Otherwise 30 pooled seeds of each lossy scenario, and the viewer. |
| 5 | One allocation for a room's rings, with their ends prefetched by offset. Two `Push`es stall for 27 today. | 50 | 50 | Equal hashes. |
| 6 | `legs`, the address table, and a prefetch of the used part of each key. | 75 | 95 | `sim` has no shard. The shard's tests, and `bench` on both paths through faults. |
| 7 | Ticks of 10 ms on a filling shard, for rooms on good links only. | 1.1 times | 1.1 times | Results change by design. Late frames by kind of link, and a zone's loss, since this spends the reserve. |
| | **Left of 1,940 and 1,480** | **1,380** | **940** | |

Step 3 is the test of the whole idea, and comes early for that reason. [Moving objects inside their owners](cache-misses.md) gave nothing, but that left the number of lines read as it was.
If step 3 gives under 65 µs, stop after step 4.

Decrypting into history is not counted: alone it measured 0.98 to 1.04 of the core's time. Nor are huge pages, profile-guided compilation or io_uring, which gave nothing.

## The first attempt

**The aim was missed: 1.04 times on sockets, and 1.39 on the fast path,** which already gave 1.26. These are medians and ranges of six runs on a quiet Zen 3 virtual machine, with 330 streams on one core.
Eight rigs ran side by side, and the builds changed cores in each round. Each row adds to the one before.

| Streams a core | Sockets | Fast path |
| --- | --- | --- |
| 9cdb8be | 491 (430 to 543) | 620 (599 to 683) |
| Before this work, with the orders | 479 (416 to 541) | 618 (595 to 637) |
| Huge pages, since removed | 479 (426 to 540) | 616 (598 to 668) |
| Shorter repair scans | 473 (424 to 504) | 643 (583 to 704) |
| The prefetches below | 479 (431 to 523) | 620 (603 to 660) |
| Step 1 in part: processor times once a second, and half as many questions to a shard | 488 (444 to 513) | 648 (610 to 686) |
| **Resting rooms** | **510 (449 to 555)** | **652 (637 to 759)** |
| No UDP checksum over SRTP, not kept | 506 (448 to 557) | 663 (619 to 698) |

Steps under 3% are within this table's noise. In a profile, the checksum's 13 µs only moved to the copy out of the ring. Median late frames were 0.01 to 0.04% in every row.
On `fifth.yaml` with three cores, 9cdb8be made 479 (445 to 495), and the bold row's build 499 (457 to 551) on sockets and 667 (629 to 733) on the fast path. Late frames were 0.049, 0.049 and 0.040%.

The final build, without huge pages, ran only on the crowded Zen 5 host, in turn with 9cdb8be on one core. **There it showed no gain on sockets:** 447, 465 and 465 against 494, 490 and 447.
The fast path made 560, 740 and 612. One run of 9cdb8be was inconclusive, beside drops at the pair. The last round's profiles, in µs a stream-second:

| | 9cdb8be | Sockets | Fast path |
| --- | --- | --- | --- |
| Receiving and sending | 1,146 | 1,136 | 609 |
| SRTP | 244 | 196 | 189 |
| The core and the shard, with prefetching | 668 | 666 | 613 |
| Other threads, and waking | 273 | 245 | 283 |

### The hash and the boundary

Steps 0 and 2 are as planned. `tools/rig/same-sends` compared twelve scenarios after each change to the core. It caught one mistake at once: a scan that ended early, and did not know of a lost packet.
The orders are in `media/orders.go`, and gave equal hashes at the first try, so the commit that checks them in each tick was not needed.

**Arrivals are not batched for `bwe.Uplink`.** Each packet asks it whether the uplink has just been full, before its gap counts as loss. So a batch would be flushed for every packet, or change what is sent.

### Pages, not lines

The plan priced a turn by its cache lines. The profile disagreed: prefetching one or two lines at the end of a ring took 140 ns, and a person's 112 listed lines took 560.
A test program then prefetched 180 people's objects every 2.5 ms, with 2 MB of copying in between:

| A person's state | Small pages, ns | Huge pages |
| --- | --- | --- |
| 16 objects of 7 lines, spread over 16 MB, as today | 419 | 196 |
| One block of 112 lines | 276 | 150 |
| 16 objects of 2 lines | 193 | 75 |
| One block of 32 lines, as step 3 would give | 138 | |
| 8 single lines, as the rings' ends | 86 | 47 |

So on that crowded Zen 5 host, half of the cost is walks of the page tables. [Huge pages](huge-pages.md#the-second-try) cut the relay's prefetching from 126 to 69 µs and its core from 303 to 269, with no change to the code.
That left steps 3, 5 and 6 less than half of their figures to win, so **the arrays were not built.**

**That was a wrong turn.** On a quiet Zen 3 host huge pages gained nothing, and violations came with them, so they are gone. The arrays are thus untried, and not disproved.
The profile behind the plan is a crowded host's. Take one on a quiet host before building them.

### Prefetches, on huge pages

The relay drew each option at random for each tick, on the fast path. Figures are the change in the shard's time for a packet, in %, each good to 0.35. The code is in the commit "Try eleven prefetches and batch sizes".

| Option | 192 streams | 492 streams | Kept |
| --- | --- | --- | --- |
| Policy's state only for a report or an upkeep, and only the used part of each key: a fifth fewer lines | −1.0 | −0.8 | Yes |
| A packet's bytes before it is sent, if it came in an earlier turn | −0.8 | −0.7 | Yes |
| The next arrival's bytes | −0.5 | −0.4 | Yes |
| Repair records before history is freed | −0.4 | −0.2 | Yes |
| A batch's sessions and rooms, before it is sorted | −0.3 | −0.2 | No |
| The end of each log; of each ring of repair records | −0.3; −0.4 | +0.5; +0.3 | No |
| The next place in history | −0.1 | 0.0 | No |
| Each arrival's header | +0.2 | +0.1 | No |
| The next place in the outbox | +0.5 | +0.6 | No |
| Batches of 24; of 192, in place of 64 | +1.2 | +0.1 | No |

By the first row, the plan's 26 lines would gain about 3% more of a shard (computed).

### Trouble, without records

A track remembers its newest troubled packet, and a scan ends at the first quiet one after that. That is a dozen lines in place of step 4, with equal hashes.

### Resting rooms

Ticks of 10 ms for everyone harm every lossy link, and not only the worst. These are late frames and frozen time in %, on six seeds of `lossy` in `sim`:

| Both legs | 5 ms | 10 ms |
| --- | --- | --- |
| `wifi2` | 0; 0.46 | 0; 0.54 |
| `wifi8` | 0.034; 8.45 | 0.060; 9.48 |
| `mobile15` | 4.43; 29.9 | 4.96; 30.9 |

So the shard still ticks every 5 ms, and a room sits out a tick only if no link of it loses 4%, is limited, silent, new or on TCP, and no uplink has a gap. `sim --filling` does the same. On four seeds:

| | Late frames, % | Frozen, % | Median delay, ms |
| --- | --- | --- | --- |
| Pairs on `clean` | 0 → 0 | 0 → 0 | 41 → 46 |
| Pairs on `wifi2` | 0 → 0 | 0.43 → 0.43 | 56 → 60 |
| Fours on `wifi2` | 0 → 0 | 0.35 → 0.34 | 55 → 58 |
| `clean` with `wifi8` | 0.040 → 0.040 | 3.72 → 3.76 | 57 → 57 |
| `clean` with `mobile15` | 1.09 → 1.09 | 18.30 → 18.30 | 91 → 91 |

**The price is 3 to 5 ms of delay,** so it starts only when a shard is a quarter busy. It was not measured in a browser, whose buffer [once doubled](gathering.md#pairs-again-and-why-their-runs-are-still-not-held) such a delay.
Only 58% of the mix's people are in rooms that can rest. Half of those rest in each tick, since alternate long and short ticks would be uneven for the lossy rooms.
Admission sees the saving without any change, because the shard's own period stays the same.
With 1,058 streams on three relays of one core, a kill gave each survivor half as much again. In three alternate runs the worst resume was 0.9 to 1.1 s against 9cdb8be's 0.9 to 1.0, and late frames 1.0 to 1.1% against 0.9 to 1.3%.

### The thresholds

`capacity/fill.go` now derives them from the target of 75% and four reserves. Each kept its value: a higher fill needs runs through a zone's loss, which were not made.

## The dense core as built

**The aim is still missed, by far: 1.08 times on sockets, and 1.45 on the fast path.** In three alternate runs of `fifth.yaml` on three Zen 3 cores, 9cdb8be made 375, 412 and 434 streams a core,
and this build 408, 446 and 458, or 538, 596 and 626. The figures of five earlier such rounds were lost unread, to a mistake in our script.

In three alternate runs on a crowded Zen 5 core, 9cdb8be made 574, 531 and 479 streams a core. This build made 610, 592 and 499 on sockets (1.06), and 791, 753 and 709 on the fast path (1.42).
On a quiet Zen 3 core the fast path made 629 to 655 in 9cdb8be, 636 to 683 before this attempt, and 672 to 743 after it, in three, three and six runs.
By the Zen 5 profiles, a core and a shard that cost nothing would give 1.37 and 2.13. What is left is the kernel's price for a message, and Go's AES.

### The design, and where it left the plan

A new profile put prefetching at 150 of 1,458 µs, and a third of that on one or two lines at the end of some ring. So we first aimed at the number of pages that a turn visits.

| The plan | What was built | Why |
| --- | --- | --- |
| Trouble records (step 4) | `repair/deliveries.go`. A packet passes through 32 slots inside its track, and a report that confirms it only moves a cursor. Any other word gives it a record. | A ring of fates would still have been one cold page for each subscription. |
| Arrays for a room, linked by indexes (3) | A person's lists, the ends of their rings and their RTP keys lie inside their `Peer`, streams and `Session`. Pointers stayed. | Policy holds pointers into all three, so arrays that are made again at each join meant rewriting it. That could win at most the time of the list's prefetch, 81 of 2,252 µs. **So a person has about 100 listed lines, and not 26.** |
| One allocation for a room's rings (5) | Each `Window` keeps its newest 8 to 16 items in itself. | One allocation of 30 KB still has each ring's end on another page. |
| `legs` and an address table (6) | The shard's `turn`s lie in one array, and a packet is sorted without a look at its room or session. A session keeps its keys and its next hop. | |
| | The fast path's packets stay in the ring, with no checksum over SRTP. RTP is decrypted straight into history. | So between the kernel's two copies, only AES moves a packet. |
| | In a room that cannot rest, a viewer on a good link does. | One lossy member had kept a class of eight at 5 ms. |

All but the last row left `sim`'s hashes as they were: on twelve scenarios after the first three steps, and on eight after each later change to repair and the send loop. That row acts only on a filling shard.
On 20 seeds of the mix's classes it left late frames at 0.003% and frozen time at 1.9%, and took the median delay from 55 to 56 ms.

### Each step in the real relay

330 streams on one Zen 3 core, on the fast path. Eight rigs ran side by side, for three rounds on changing cores. Each row adds to the one before. The profiles are of a fourth round, and include about 20% for `perf` itself.

| | Streams a core | Gain by itself | Reading; sending, in Go | SRTP | Prefetching | The shard | The core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9cdb8be, on sockets | 393, 400, 409 | | 9; 23 | 334 | 185 | 131 | 489 |
| Before | 492, 513, 518 | | 57; 62 | 292 | 256 | 149 | 522 |
| Trouble records | 479, 501, 517 | **0.98** | 56; 62 | 294 | 252 | 151 | 544 |
| Tails, turns, keys, routes, and no copies | 511, 532, 552 | 1.06 | 29; 41 | 299 | 203 | 142 | 491 |
| Lists of single lines, and more prefetches | 504, 530, 553 | 1.00 | 19; 42 | 311 | 250 | 115 | 493 |
| Resting viewers, and fewer wakes for samples | 520, 544, 567 | 1.03 | 20; 44 | 309 | 239 | 118 | 484 |
| Huge pages from the start, not kept | 544, 557, 591 | 1.02 to 1.05 | 17; 44 | 312 | 168 | 105 | 458 |

Late frames were 0 to 0.08% in every row. **Trouble records gained nothing by themselves.** That first form found a record by binary search, and moved them all in each upkeep, which cost what the ring had.
The next row has the present form. They stayed because a track needs no ring, but their own gain was never shown.

Huge pages here means `MADV_HUGEPAGE` on the heap before the first lesson, so that nothing is moved. A shard would then take the faults itself, and [those can last 17 ms](huge-pages.md). A machine whose `transparent_hugepage` is `always` should get the same.

### Sixteen options, drawn for each tick

The commit "Try sixteen ways to prefetch and to send" has them. Figures are the change in a tick's time for its packets, in %. Those of Zen 3 are good to 0.15, from seven runs of 40 s. Those of a crowded Zen 5 are good to 0.3, from one run each of two earlier trials.

| Option | Zen 3, fast | Zen 3, sockets | Zen 5, fast | Kept |
| --- | --- | --- | --- | --- |
| Prefetch the room's list at all | | | −14 | Yes |
| **Prefetch it again, just before the turn** | −1.2 | −0.8 | −2.1 | Yes |
| That, with the first time one turn ahead, and the rings last | −2.2 | −0.9 | | Yes |
| A third time, before a class sends | −0.2 | −0.2 | | No |
| `PREFETCHT1` for the list | | | +5.9 | No |
| Read 4 KB ahead in the ring | −1.5 | | −0.9 | Yes |
| Prefetch repair records | −0.5 | −0.7 | −0.6 | Yes |
| Prefetch the next place in history | −0.1 | −0.3 | +0.2, −0.6 | No |
| Prefetch the ends of the tails; of the 32 slots | +0.4; −0.1 | −0.1; 0.0 | −0.3, −0.6 together | No |
| Decrypt into history | −0.5 | +0.1 | −0.3, −0.6 | Yes |
| Send batches of 32, not 64 | +0.8 | +1.3 | | No. They are now 128, which was not timed apart. |
| Bind the packet socket, and name no address | −0.7 | | | No: the kernel must then guess each frame's protocol. |
| Ask for one linear buffer for a run | −0.3 | | −1.3 | No: unknown on a real card. |
| The frame's header beside its payload, aligned | −0.2 | +0.1 | | No |
| Remember when each troubled packet is due | | | −0.5 | No: it needs a list of all that insurance reads. |

We do not know why asking twice helps. Either a long burst of prefetches loses some, or the turn in between pushes them out of the first cache.

### Overload, and the ring

Packets that wait in the fast path's ring take room from an overloaded shard. A first comparison on the crowded host looked bad: 21 and 35% of late frames against 17 and 1.4% before, though the older build had let fewer people in.
So the ring went from 4 to 8 MB, and all three ran side by side on Zen 3, with 718 streams offered to one core:

| | Late frames, % | People refused |
| --- | --- | --- |
| Before | 2.1, 1.6, 0.3 | 30, 0, 46 |
| Lending from 4 MB | 6.2, 2.2 | 0, 2 |
| **Lending from 8 MB** | 0.07, 1.4, 0.5 | 28, 0, 0 |

Four of those five runs with lending counted 1 to 10 resends as too old, each beside thousands of drops at the pair. So did one run of SDK pairs, and one of the older build on the crowded host.
Two more overloaded runs had a witness. It timed their seven suspects at 386 ms or less, so we take these for [the rig's own](fast-path.md#keeping-it-right). `tools/rig/failover` passed once on each path.

### What relays admit

`capacity` on ten Zen 3 cores refused 206 and 210 people, and carried 3,780 streams. It passed once on twelve, with 691 of its 700 MB, where fcaff98 took 555. Heap profiles of 68 streams show the media's state no larger than before this attempt. At 900 streams the relay went from 185 to 206 MB meanwhile. [The rise was traced later](relay-memory.md).

| Cores for 127,000 streams (computed) | From | At 55% | At 50%, with a zone's reserve |
| --- | --- | --- | --- |
| Zen 3, sockets | Those 3,780 streams, at 75% | 458 | 504 |
| Zen 3, fast path | That, over 1.33 | 344 | 379 |
| Zen 3, 9cdb8be | Three cores' own estimate across veth, in one run: 1,425, at 82.5% | 401 | 441 |
| Zen 3, sockets | The same: 1,520 | 376 | 414 |
| Zen 3, fast path | The same: 2,190 | 261 | 287 |
| Zen 5, sockets | One core's own estimate of its capacity: 596 and 664, at 82.5% | 302 | 333 |
| Zen 5, fast path | The same: 868 and 911 | 214 | 236 |

The aim was 240 and 280. Only the first row rests on lessons that were really admitted.

### What else failed

- **Fewer calls on the usual path**, and profile-guided compilation on top: means of 625, 627 and 630 streams a core, in six to nine runs each. The first is kept, since it is no longer.
- **Fewer messages.** In `sim` the mix sends 100 a stream-second: 110 to a pair's good link, 167 to its lossy one, and 67 to 131 in classes. Resting the viewers of lossy publishers too gave 98, for 2 ms in the lessons that can least spare them.
  Letting a resting pair's runs gather gave 95, for 4 ms more. Letting a frame's last packet overdraw the pacer saved 0.3.
- **Lessons' upkeep on a common grid of 125 ms,** to share wakes. One seed of the cluster's simulator then ended with uneven standbys. It was dropped unmeasured, and the cause was not sought.

### Wrong guesses

- That the core's 430 µs could fall to `sim`'s 120 by layout alone. Those two figures were not of the same conditions. Profiled on the same crowded machine, `sim`'s hot functions cost about what the relay's now do: 7.1 against 7.2 µs for `next`, 5.7 against 5.8 for `sendFirstAs`, and 5.9 against 10.8 for `hold`.
  AES itself takes half as long again when the host is busy, probably with a neighbour on the core's other thread.
- That pages matter and lines do not. That held on Zen 5. On Zen 3 a listed line costs about 10 ns wherever it lies.
- That a stall which is removed is time saved. Most came back at the next cold line, as they had [before](cost-on-sockets.md#wrong-guesses).

## What limits each target

The last comparison ran on a quiet Zen 3 machine, after [three small changes](relay-memory.md#what-was-tried). [The manual](../docs/performance.md#streams-a-core) has its runs.
Sockets gave 1.15 times 9cdb8be and the fast path 1.54, or 1.24 and 1.66 times 398a1da. The new build's rigs had lighter neighbours than the old ones', and one round side by side gave 1.12 and 1.51.
Side by side on the fast path, the three changes together took 679, 666 and 644 streams a core to 711, 689 and 662. That is 1.03, and they were not timed apart.
Before them, sockets made 459, 489 and 489 beside 9cdb8be's 431, 483 and 447.

mediasoup and LiveKit were not run again. ea9b7f2 carried 3.3 and 3.5 times their streams a core. With 1.12 on top that would be 3.7 and 3.9 (computed, and from another mix).

| Target | Reached | What limits it |
| --- | --- | --- |
| 1.4 times on sockets | 1.12 to 1.15 | It allows 1,610 µs a stream-second. The kernel's I/O and SRTP take 1,228, so all else would have to fall from 727 to 380. |
| 2.1 times on the fast path | 1.51 to 1.54 | It allows 1,074. I/O and SRTP take 767, so all else would have to fall from 686 to 310. |
| The peak on 240 cores, or 280 with a zone's reserve | About 340 and 370 (computed) | The same. Relays on sockets admitted 497 to 519 streams a busy core, and the fast path carries 1.34 times as many. |
| `capacity` on ten cores | 3,896 of 4,500 streams | Admission stops at 75% busy, so a stream must cost 13% less. |
| `share-of-peak` whole | Not run again | The relay would need about 20 of the machine's 32 cores, and the load generator already lagged on 14. |

A last profile, of 900 streams on three Zen 5 cores with sockets, found nothing large outside the kernel and AES. Of 1,755 µs, all other threads and the shard's sleeping took 148:
the scheduler 29, the cluster's upkeep 16, the lessons' upkeep with their samples 16, and writes to WebSockets 13. A smaller run on the fast path put `getsockopt` for the drop counter at 5 of 2,315.
None is worth 2%, so only a needless copy in the cluster's upkeep was removed.

What is left to try is a physical card, and sending through AF_XDP there, which needs no socket buffer for each message.
