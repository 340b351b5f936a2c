# Room order and prefetching: 4% more streams a core

## Problem

On slow cores the drills `cascade` and `idle-refusals` and the scenario `overload` missed because a core carried too few streams.
A relay 15% cheaper would pass them. **This change gives 4%, so it does not close that gap.**

A tick used to decrypt every packet in the order of arrival, and then tick every room. Each room's state was cold both times.
An earlier throwaway trial, on a replay without the kernel, cut the media core's time to 0.87 by taking a room's arrivals and sends back to back.
It reached 0.54 by also prefetching lists of fields, chosen by the kind of work that each peer had. We wanted that gain without the lists of fields.

## Method

Two relays [shared one core](cache-misses.md#measuring-3-on-a-noisy-machine) of an EPYC virtual machine, on loopback, each under its own `bench` with
130 streams of `capacity`'s mix for 10 s. The machine was busy: one binary ran at 310 to 710 streams a core within twenty minutes.
So only ratios within a run count, and one run can stray by several percent.

## Options

| Streams a core, over the unchanged relay | Runs | Late frames, %: unchanged, changed |
| --- | --- | --- |
| Room order alone | 0.98, 0.98 | 0.05, 0.05 |
| With plain loads of whole objects, following pointers, for every room | 1.00 | 0.05, 0.08 |
| The same with prefetch instructions | 1.01 | 0.05, 0.06 |
| Prefetching from a list of objects that is made once a second, for every room | 1.03 | 0.12, 0.05 |
| The same, only for rooms that have arrivals | 1.04, 1.09 | 0.05, 0.06; 0.04, 0.05 |
| **The same, without prefetching the packets' bytes** | **1.07, 1.03, 1.03, 1.05** | 0.10, 0.07; 0.14, 0.33; 4.7, 0.34; 0.11, 0.15 |
| Profile-guided compilation alone | 1.00, 1.05, 1.00 | 0.06, 0.05; 0.05, 0.05; 0.05, 0.09 |

The gain is joint: room order gives nothing by itself, but it is what lets a room be warmed before its packets are decrypted. Prefetching without it was not run again.

| Over the fifth row | Runs |
| --- | --- |
| Without the newest entries of the rings | 0.99, 0.96 |
| Without the packets' bytes | 1.00, 1.01 |
| With the place in history that is written next | 1.00, 0.96 |
| With that and the newest packets in history | 1.01, 0.98 |

With a core to each relay and about 300 streams, fourteen runs side by side gave 0.96 to 1.16, and a median of 1.06.
The changed relay had more late frames in eight of them, with medians of 0.08% against 0.05%. That is a few dozen frames a run, and several runs were inconclusive
because the load generator starved; the worst of those had 10% with the change, and 1% without it.
To get enough late frames to compare, we ran 100 streams on `mobile15` and `wifi8` links, on a shared core, with eight seeds.
**Late frames averaged 0.76% with the change and 0.78% without**, and the gain was 1.03 to 1.12, with a median of 1.04.

## What we chose

Media waits in its inbox until its room's turn. During each turn, the next four rooms each take one step: the room itself, its list, the listed
objects, and then the ends of its rings. The list names whole objects, so a new field needs no upkeep, and a stale entry is only a wasted hint.
[The first attempt](cache-misses.md) was dropped for much the same gain, because it copied the core's access pattern. This one still needs nine
instructions of assembly, and does nothing on other processors than amd64.

A check, a probe's reply, a DTLS record or a stray packet first delivers what waits for its room, so nothing overtakes. Ages still run from the kernel's stamp.
A shard keeps up to 16 inboxes of about 110 KB, as many as its busiest tick needed.

## What failed, and wrong guesses

- We expected about 4% from room order alone. Our guess is that colder receive buffers take back what it saves.
- Following pointers in order to prefetch moves the stalls into that code, as it did the first time: it took 8% of the relay's time.
- Profile-guided compilation paid in one run of three, and its first build took 53 s on four cores. It is not used.
- We expected to find the cost of the ladder, needs, the budget's tenure and reports on request in a profile of plain clients. Before this change the relay carried
  0.97, 0.98 and 0.96 of bcdecc3's streams a core, but no new function stood out in an 8 s profile. Nothing was removed.

## The distance left

[The cost on sockets](cost-on-sockets.md) has the relay's stages against their roofs, and the effect of each further prefetch.
