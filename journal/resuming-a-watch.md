# Resuming a watch

## The problem

In two runs of `peak-zone` on 120 relays, the takeovers were done 2 s after the zone's loss. A second later the store stopped for 3 s, and everyone who still needed a read resumed after 4 to 7 s.

I guessed that the waiting dials' reads had swamped it, as in an earlier run. So the second run had a build that served the members' profiles and etcd's own counters, once a second.
Calls had fallen by half when it stopped. What had just come was 246 new watches: the dead member's streams had timed out, and moved to a member that had none.

| That member, each second from 31.5 s | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| Watches begun | 0 | 0 | 246 | 11 | 0 | 0 |
| Proposals applied | 1,203 | 323 | 138 | 0 | 25 | 419 |

Most watches are quiet, such as that of the relays' list, and learnt the revision only once a minute. To resume one, etcd reads and decodes **every key's** history since its revision, under the lock that writes need. That was the whole rush, and 28% of the member's profile. With two members left, one that stands still stops the store.
Any relay that returns from a long cut does the same to two members at once.

## Options

| Option | |
| --- | --- |
| Ask for progress every second | 1,000 messages a second on 120 relays, and a relay that was cut off is still far behind. Not built. |
| Always read the set again | The stream that still works would stop for that, in the middle of a failover. Not built. |
| **Never replay over 2,000 revisions** | A stream that is to resume has the others ask for progress. If the watch is still behind after 1 s, it reads its set again, as after a compaction. |

An external etcd is never asked for progress, so there a quiet watch reads its small set again.

With no stream left, nobody can report progress, so it reads at once. A tester found that a relay which woke from a pause waited out that second, and held rooms that had moved.
That no stream takes the request for progress shows this, so the streams are not counted.

## Result

In the next run, resuming watches was 2% of a member's profile. **The store stopped all the same,** and for longer, on older processors. So my first guess was right too: [reads starve it](reads-beside-successions.md). This change's own gain for resumes is not shown.
