# Why a survivor collapsed, and the cheaper harms before a pause

**Problem.** Three one-core relays take what they admit of 300 pairs, a third of them at 15% loss. Each is killed in turn, and is back 20 s later.
[Shedding in place](shedding-in-place.md) had stopped rooms from bouncing. But 75 to 243 lessons of about 250 still lost a picture for over 3 s, and most were not the dead relay's.
That entry concluded that the slack covers a death or a slow core, and not both. That is true of the worst spells. But in most, the survivors had the time, and wasted it.

All runs are on 8-core AMD EPYC virtual machines, with the clients on five of the cores. A packet cost 4 to 8 µs from one second to the next, and 8 to 12 on a crowded host.
So two runs say little about a cost, and I compared costs only inside one process, by switching modes every 0.4 s.

## What the counters showed

I sampled every counter each 2 s, and then logged each tick of over 25 ms with its CPU time, waits, page faults and packets.

| A survivor with about 240 streams | Ticks a second | Offered to its socket | Packets asked of publishers | Keyframes asked for |
| --- | --- | --- | --- | --- |
| Coping, at 90% busy | 170 | 65,000 a second | about 20,000 | 15 |
| Two seconds later | 39 | 100,000 | 60,000 | 250 |

Its load rose by half just when it was short, and stayed there after the cause had gone. There were four causes.

1. **It took its own delay for its publishers' loss.** A lossy publisher that is quiet for 26 ms is asked for the packets that should have come. A tick reads the socket once, so a room near the end of a long tick
   saw every publisher as quiet, and asked for packets that were waiting in the socket. Viewers' reports looked overdue in the same way, which counts as an outage.
2. **The pacers throttled it.** After a tick of over 25 ms their bursts fell to 5 ms, as a crude way to shed load from before there was a shedder. Queues then broke chains, and each cost a keyframe.
3. **The collector ran four times in the takeover's first 1.5 s,** for about 110 ms of CPU each, and stopped the world for up to 33 ms. A heap of 35 MB had 25% headroom, and a takeover allocates about 35 MB.
4. **The shedder cut 35% at a time,** and brought videos back only below 80% busy, which a survivor never is.

Now the core is told how far the socket has been read, and judges silences up to then. A long tick reads the socket again every 20 ms. Bursts follow the tick up to 50 ms, and a small heap gets 64 MB of headroom.

## Longer batches

An [earlier trial](kernel-cost.md) found 6 to 11% in longer ticks, and they harm lossy links, so the tick stayed at 5 ms. But for a shard that is short, the alternative is a pause.
Two relays with 160 streams each:

| Tick | 5 ms | 10 | 15 | 20 | 30 |
| --- | --- | --- | --- | --- | --- |
| Messages a second, on the first | 25,600 | 18,100 | 14,600 | 12,900 | 11,800 |
| CPU, on each | 0.67, 0.61 | 0.55, 0.50 | 0.52, 0.45 | 0.49, 0.45 | 0.49, 0.45 |
| Late frames at 15% loss, in single runs of another mix on a noisy machine | 1.3% | 0.9% | 1.3% | 3.4% | 3.8% |

That fits a third of the work being for each tick and message. These clients sleep in `epoll`, so a message costs its sender a wake-up. With the clients of `bench` the saving was lost in the noise, and the earlier trial's 11% at 10 ms stands against 17% here.
A larger burst at the same tick saved nothing.

A saturated shard's ticks stretch by themselves, but only once it has taken the whole core from signalling. So a shard past 75% now rests between ticks, up to 20 ms at 90%.
It goes by the time that it works and not the time that it is awake, or a crowd of joins would delay media.

## Patience, and insurance

With those changes a survivor ran at 80%, and lost nothing in its socket. It still had ticks of 45 to 60 ms for one to three seconds at a takeover and at the return. Signalling and the store's member then took 27% of the core,
where they usually take 12: a lead of ten nice levels holds against one thread, and there are three or four. I did not raise the lead, since heartbeats are among them.

The shedder paused a tenth of the videos at each such moment, and some stayed paused for 8 s. Its test for bringing them back was the time awake, which says nothing once ticks are elastic.
It now asks how full the shard would be at 20 ms. It also waits 3 s while nothing is lost, and first stops insurance, which was 11% of the packets sent and a quarter on a relay with only lossy lessons.
A relay without spare time adds a returning standby to 8 rooms a second, where it was 20.

Ticks grow without bound at any shortage, so they do not tell its size. Cuts therefore start at 5% and double. A camera that is made small first adds load, until its publisher has switched,
and cuts 0.3 s apart made three quarters of the cameras small for a shortage of about a tenth. A cut now waits for the last to show, and none follows while the ticks are shrinking.

## An overflow is the cliff

With admission off, 310 pairs and two classes came to one core, of which 410 to 570 streams got in. This was the ladder's first run on a loaded relay. Making the shedder more patient made it worse, which I had not expected.
Cuts were not the trouble: the socket overflowed first. Every viewer then asks for what was dropped, up to a hundred times, so a paused video cost more than a playing one.

The shard received for at most 25 ms, and then ticked rooms for 20. Receiving, with decryption, is about half of the work, so it fell behind as soon as the shard did. It may now take 60 ms, and sends wait.

| Longest receive | Clients | Runs | The older lessons' late frames | Their late audio | Packets that the socket dropped |
| --- | --- | --- | --- | --- | --- |
| 25 ms | SDK | 2 | 8.9%, 5.2% | 1.7%, 1.0% | 223,000, 104,000 |
| **60 ms** | SDK | 2 | 0, 0.04% | 0.03%, 0.03% | 0, 1,700 |
| 25 ms | plain | 1 | 27% | 3.2% | 239,000 |
| **60 ms** | plain | 2 | 0.004%, 0.4% | 0.06%, 0.14% | 4,500, 2,900 |

Five more runs with SDK clients at 25 ms, with other timings of the cuts, gave 3.3 to 8.0%. So I cannot show a gain from those timings outside the model.

A shard that is short also asks for no resends while its socket overflows. One run each, beside a busy loop that left the relay about a quarter of its core:

| | Plain clients: dropped, late audio | SDK clients: dropped, late audio |
| --- | --- | --- |
| It asks | 54,000, 3.1% | 120,000, 7.6% |
| **It does not** | 0, 0.2% | 54,000, 5.2% |

The first cell of the last row had no overflow at all, so it may be luck. With SDK clients the busy loop also starved the signalling that tells publishers to stop.

A relay that overflows misses its clients' reports, and passes for deaf. On a crowded host its one standby, at 90%, then took all 117 rooms. A relay past its limit now waits 1.2 s before it takes rooms for that cause from one that is past its own, while either pauses videos.
My first version waited for as long as that held, which a review showed would ignore a real cut for good. That overflow had lasted about 4 s, before receiving got its 60 ms, so the wait may be too short.

## Admission

Each refusal followed the last half second, so a relay filled up at its fastest moments: to 55 to 61% on average, where the limit was 50%. It now also goes by the mean of 10 s.

The separate reserve for a slow spell is gone. Batching is that reserve: a shard keeps up with 1.33 cores' worth of work at the usual tick, and lessons are priced as at the usual tick so that admission cannot spend it.
A relay that returned got the first rooms by id, which were all the lossy ones, at a third more work for each stream. Rooms are now listed in a mixed order.
A death may bring a survivor to 82.5%. At 87.5% the relays admitted 290 pairs, and the survivors ran at 90%, with no time left for a takeover's signalling.

Without any reserve, a lone core filled to 75% and failed `overload` in two runs of three: refusing 400 pairs takes a fifth of a core for ten seconds. At 67% it admitted 256, 224 and 256 streams, where 250 are wanted. It now stops at 72%, which leaves what signalling was seen to take.

On a quiet machine, nine cores refused 764 of `capacity`'s 2,460 people and were then 54% busy. Made to admit everyone, they passed. The crowd comes in 5 s, and its joins and first keyframes count as the lessons' price.
A lesson now waits up to 1.8 s for the measure to settle. On three cores of a virtual machine that changed nothing, since a crowd there ends at a true 70 to 82%: 1,186, 1,264 and 1,320 streams, against 1,174, 1,356 and 1,218 without.
On nine cores a later build refused 466, with its shards 70% busy. It had other changes too, and may have run on another host.

## Runs

| Relay | Pairs admitted | Lessons with a picture out for 3 s |
| --- | --- | --- |
| Before (87a3625) | 243 | 243 |
| Longer batches, bursts of 25 ms and gentler cuts | 222 | 150 |
| Silences up to what was read, and the collector's headroom (e53e3c0); admission to 87.5% | 290 | 93 |
| Refills by fullness, slower standbys, admission to 82.5% (0450002) | 250 | 2 |
| Patience and no insurance (f9bd50f), with the mixed order | 267 | 0 |
| The same on a crowded host, whose cores slowed by 1.7 times after admission | 214 | 193 |
| dc9eb29 | 252 | 0 |
| Receiving first (a17e8a2) | 293 | 4 |
| ea9b7f2, with cheaper streams | 261, 281 | 0, 6 |
| fc8bce0 | 300, 300, 300 | 137, 90, 0 |

Each row has all the changes above it, and the host's speed differs between rows. No change's own share of the result is known, but for the batches' saving above.

So it passes three runs of the last five, where a twentieth of the lessons may lose a picture. Both failures admitted all 300 pairs at 44 to 52% busy, in a fast spell.
In the first, a survivor's cost for each packet doubled for 9 s, from just before the death. In the second, complaints moved 16 rooms off a survivor that had stalled, and the other later carried 330 streams where it had admitted 206.
The margin covers a core that slows down by half, and these cores do more. A `takeoverBusy` of 0.7 might cover them, but on the slower hosts it would admit under the 200 pairs that are wanted. It was not tried.

Two things look wrong in those runs, and are not cured. A deeply overloaded shard can now take 200 ms for a tick, which the pacers take for a pause and answer with their smallest burst.
And rooms still move on complaints from an owner that is merely overloaded.

## Five relays on five machines

Four runs on machines of two cores said nothing. The tunnel of the test network took most of a core, the host stole up to 29%, and relays were found starved or dead before any fault.
Software AES, to make the relays small, put the price at twice the highest that the estimate believes, and they admitted far too much. The runs that count had three cores, one shard and `--capacity 140`.

## Not built

- **Dropping a paused video before decryption.** Receiving and decrypting are 30 parts in 68 of a shard's work, so a pause of a stock client's video saves only about half of its cost. This would make it three quarters, but SRTP must keep following the numbers.
- **Pausing lessons in turn,** so that no picture is out for long. It would pass the test of 3 s, and make every lesson notice.
- **Stopping probes.** The counters showed none during a shortage.
