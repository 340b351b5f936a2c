# Where the time goes at the peak

## The questions for many machines

`peak` needs about 500 cores, so one machine cannot say:

1. Does the line for joins, which was tried only on six relays with a slowed store, keep 40 relays with default settings from collapsing in the rush?
2. Where does the rush's time go then: computing, sending, the disk, or waiting, and for what? That decides what to speed up.
3. With succession and the store on machines of its own, does every resume come within 3 s, through the eight faults and through a zone's loss?

A run is void for timing if any load generator falls over 50 ms behind at p99, as in any `bench`. No machine is left out after a run has begun.

The first run left a smaller question, for nine relays and twelve generators: what does one relay spend at its full share, in packets, wake-ups and stolen time, and at what point does its tunnel fill?

After a zone's loss, 26 relays need more packets than these machines carry. So question 3 is also asked of 120 relays of 4 cores, where the network is not the limit and the store and the takeovers are.

Two later runs were far worse than the one before them, on hosts that took more time. Was that the hosts or the build? Only the same machines can say, so 21 relays and 37 generators play half of the rush with each build in turn.
