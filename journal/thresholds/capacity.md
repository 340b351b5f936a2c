# Thresholds: capacity and overload

These are the exact rules behind [the manual's page](../../docs/capacity.md), with their reasons, as of cluster version 4. The code has the last word.

## What a relay can carry

[Sizing](../../docs/sizing.md) says how many cores a mix of lessons needs. Capacity counts outgoing video streams. The [cluster](../../docs/cluster.md#capacity) admits lessons up to it, less the slack for a dead neighbour.

- The cores are the least of the process's affinity, its cgroup quota and `--shards`.
- New lessons fill its shards to 75% of those cores at most, and a single core to 72%. The rest is kept for heartbeats, signalling and a dead neighbour's handshakes.
- Its capacity is what would take 82.5%, which slightly [longer batches](#when-a-shard-is-short-of-cpu) bring down to about 77%. Only lessons that have begun may use the difference. Its ticks are then further apart, which costs some late frames on lossy links.
- In a cluster it admits so that a neighbour's death brings it to 58%, which still fits if others take a third of each core just then. So relays stop admitting at 39% in a cluster of three, at 46% in one of five, and at 55% from seventeen on.
- It measures the time that its shards work. On Linux that includes time that a hypervisor, interrupts or other processes take from them, and leaves out waits for the relay's own threads.
  If other processes take over half of its cores and make it wait, it counts its work as a share of what they leave. What jobs with a positive nice value compute counts as left, unless the relay has such a value itself.
- A relay that has just started assumes 260 streams of pairs for each core, and learns the true price within seconds of its first lessons. The price is remembered when they end.
- A class of eight has 56 streams, and is priced as 32 streams of pairs. Free time is counted in lessons like the running ones, so the figure depends on their mix.
- The price is that of what is forwarded. A person's audio counts as 0.25 of a stream, a large camera as 0.75, a small one as 0.06, and a screen as 0.25 to 0.75 by its rate. So a relay admits more lessons if they show small tiles.
- A room counts with every member present from its first join, since its other members cannot be refused later. Members who are still away 2 s after the last one came count against the capacity only, and leave the slack for a death to new lessons. If all of those members then come and a neighbour dies too, videos may be paused.
- A crowd's joins make lessons look more costly than they are. So for a few seconds after one, a relay of two cores or more lets a lesson wait up to 2 s for space before it refuses it.
- A shared core can slow down by half within seconds. So a relay goes by the higher of the present price and that of the last 10 s, and takes every price as it would be without longer batches, which stay in reserve.
  It plans for a death at the highest price of that time, up to a quarter over its mean.

Relays that share cores admit fewer lessons, and let a crowd in more slowly. Give them separate cores, or divide the cores with `--shards`.
Prefer a cpuset to a quota, which stops the whole process once it is used up.
It also assumes that new lessons are like the running ones. If many cameras are turned on at once, the relay may have to pause videos.

## Tutors who wait

A room whose first member is still alone after 2 s counts only for its class's audio, which is a third of its cost. So a core at the starting price takes 25 such rooms of eight,
though it carries nine classes. `--capacity` is never passed that way. If only such rooms that are under 2 s old keep a lesson out, it waits to see whether they stay alone. After 2 s it gets `unavailable`, which clients try again.

If more of those classes come than the relay carries, all get in and have audio. They get video in the order in which their second members came, as far as it fits beside everyone's audio in about 82.5% of each shard,
and the rest get theirs as other lessons end. No other lesson gives up video for them, until the relay has had space for a minute and they count as any other. Meanwhile the relay takes no new lessons, and [offers rooms](../../docs/capacity.md#when-load-moves-a-room) to its standbys.

## Crowds

New connections, TLS handshakes, joins, leaves and standbys' handshakes each wait in a queue. A queue moves as fast as the shards have time to
spare, and slows when other work waits long for a processor. That of new lessons also slows with what other processes take of the cores. The members of a lesson pass together, and those of a running lesson pass the crowd.
Joins are told `queued`, and keep their order. Others who have waited for 1.5 s go last, since they may have given up. A connection that has had no turn for 14 s is closed.

A refusal costs about 1 ms of CPU, and takes a few seconds when a thousand people come to one full core.
New connections for the API and health checks may wait too, so give a liveness probe 15 s or more.

On Linux the shards' threads run ten nice levels ahead of the rest, and the store's member five, if the process may raise its priority. The systemd unit allows that with `LimitNICE=-10`.
In Docker, pass `--ulimit nice=30`, because `--cap-add SYS_NICE` gives nothing to the image's unprivileged user. A relay that may not says so in its log at start-up.
A crowd can then make a nearly full relay on a slow core pause some videos.

A relay with little time to spare changes its rooms' standbys more slowly, and takes a returning neighbour back at that pace. One that is past its limit of 75%, pauses videos or uses 85% of its cores in all tells its peers,
who then [bear its silence for longer](cluster.md#of-the-owner).

## When a shard is short of CPU

It takes the cheapest harm first.

- **When it works over 25% of the time:** a room takes only every other tick while none of its links loses 4%, is short of bandwidth, runs through TURN or is new. In other rooms, each viewer on such a link does. Lessons are priced with that saving. The cost is about 4 ms of delay in those rooms.
- **When it works over 75% of the time:** it spaces its ticks out, from 5 ms up to 20 ms at 90%. That saves up to a quarter of its work. The cost is up to 20 ms of delay, and some late frames on the worst links.
- **When it is never idle, with ticks 30 ms apart:** it stops [insurance](../../docs/repair-rules.md#what-is-resent), until a second after that has ended and all video is back. Packets that are known to be lost are still resent. The cost is more late frames and audio on lossy links.
- **When that has lasted 3 s:** it sheds a twentieth of its video, in the newest lessons. It waits only 0.4 s if it sheds video already, or can make cameras small.
- **When its ticks are 80 ms apart, or its socket overflows:** it sheds a fifth, after 0.4 s.

If its ticks have not shrunk 0.3 s after it has shed, or 0.7 s later if it made cameras small, it sheds twice that share. The most at a time is 10%, or 45% in the last case.

During a long tick it reads its socket every 20 ms, and it never takes packets that wait there for lost.
While the socket of a shard that is short overflows, it asks publishers for no resends, since they would keep it full.

Shedding goes down [the ladder](../../docs/repair-rules.md#the-ladder), and takes each step from the newest lesson back. A dead neighbour's lessons are the newest.

1. Students' cameras become small.
2. Tutors' cameras become small.
3. Students' cameras are paused.
4. Tutors' cameras and screens are paused.

A camera becomes small only if it has a small encoding, and for viewers that can take it. Audio is never paused. Viewers of a paused video get the same notice as for a slow link.

Videos come back as soon as other lessons leave, or once the shard has for 0.3 s had less work than ticks of 20 ms would carry. If that proves too soon, the wait doubles, up to 32 s.
Meanwhile the relay takes no new lessons.

### When it fills all the same

A relay is congested when three in five of its clients, and at least 16, report a queue of 100 ms. A third of them, and at least six, are enough if its heartbeats to nearly all peers wait as long.
One with 12 people or more is also congested while it loses half of its heartbeats, if most of its peers have too.
Six in a hundred are enough if the loss came with more lessons and meets nearly all peers. If that goes on for 6 s with no queue, the relay takes it for a bad link. If it ends sooner with no queue, the relay takes it for a burst, which adds [strain](../intake.md) only if most of its clients lost packets too. Congestion holds for 5 s, and after such loss the relay rations its packets for a minute.

- **It takes no new lesson.** That begins at once if its heartbeats show it too, or three in five of 16 places or more. Otherwise it begins after 7 s if [other relays are overloaded as well](cluster.md#of-the-owner), unless half of its clients' places have no queue. A place is a public /24, a /48, or a private address.
- **It sheds video while its own queue stands,** since the store's packets wait in it. It begins after 1 s, or at once behind a queue of 300 ms. Videos are back within 10 s of the queue's end. Once it is spent, a rise of over a tenth in its load is shed too, and comes back likewise.
- **Its peers allow it 1.5 s of silence,** and count its pings as life.
- **Afterwards its strain sets [the pace of new lessons](../intake.md#the-rule).**

## When load moves a room

**The relay has paused videos for over 5 s.** It offers one room a second, from the shard that pauses the most, until no video is paused.
A standby takes it if it has the capacity, keeps time, and has not been short of CPU for a minute.

**The relay is past its limit of 75%, and misses its clients' reports.** Its rooms move as for any [cut from its clients](../../docs/cluster.md#faults).
If the standby is past its own limit too, and one of the two pauses videos, it first gives the owner 1.2 s to shed.
A standby that is short of CPU also waits while the owner lags, which means that its ticks are 30 ms apart or its socket overflows. It tolerates an unbroken lag for 30 s if it is past its own limit, and otherwise for 5 s.

**The relay is starved:** a shard is 350 ms behind, while the process gets under half of its cores. Its rooms are [drained](../../docs/cluster.md#draining) until it has kept up for a second.
A standby takes them if it has the capacity and keeps time. A strained standby takes rooms only from a relay that stands still half of the time.
It is strained if it is past its limit, would pass 58%, was starved or long overloaded in the last minute, or did not keep time in the last 3 s.

A relay keeps time if it has stood still for less than a fifth of the last half second. So when a quota or a busy host slows all relays alike, their rooms stay.

## Connections

Each TCP port has a share of the process's limit on open files, and a tenth stays free for everything else. When a port is full, a new connection
takes the place of the oldest one that is not kept. If all are kept, the new one is closed. Sending bytes keeps no connection, so strangers displace only each other and idle ones. These are kept:

- On `listen`: a request with the API key, a dial with a valid token (20 at once for a member), and a WebSocket that was admitted.
- On TURN's ports: a connection with an allocation. One on `listen` counts as TURN's from its first byte of TURN.
- On `peer-listen` and the store's port: a connection that has shown a certificate of the cluster.

A relay in a cluster keeps half of its WebSockets for its own rooms, and refuses standbys' past the other half. A failover needs none.
It admits lessons only while their members fit in that half, less the slack for a dead neighbour. Drains and evening out keep within it too.
