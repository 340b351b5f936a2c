# Relays that come and go

## The problem

A token named four relays by their own URLs, and lasts 6 hours. An outside test replaced every relay but the store's members, a quarter at a time.
With 40 relays, 80 of 132 joins and 31 of 50 reloads never got in. With 20 it was 45 of 128. The same tokens with fresh URLs all worked.

A node without clients also began to stop 0.16 s after SIGTERM, long before any balancer could notice.

## Options

| Option | Verdict |
| --- | --- |
| A callback through which clients get fresh URLs | Not built. Every application would need an endpoint for it, and a link in an e-mail has no callback. |
| More relays in each token | It only lowers the odds. A full replacement still ends every token. |
| One URL behind an ordinary balancer | Built, as `cluster-url`. Clients needed no change: they already allow that a URL may lead to any node. |
| A member of the store in every token | Built, for clusters without a balancer. Members keep their names for as long as the store lives. |

The cluster's URL is second in the list. The first must be the same relay for all members, so that they meet there. A client dials the next URL every 0.5 s, so
the last place would cost 2 s once the four relays are gone. A member does come last: in second place, three nodes would get the second dial of every slow join in a rush.

## How long to stay up

I considered learning the delay from the checks of `/readyz` that a node receives. But a node cannot know how many failures its balancer needs, and a kubelet's probe would hold it up for nothing.
So it is a setting, whose default follows `cluster-url`: 15 s with it, which is three checks 5 s apart, and none without. It runs beside the drain, so the longest stop is no longer than before.

Behind HAProxy, with the example configuration, four of eight ready relays were stopped at once under a stream of changes, one run each. With no delay 25 of 175 calls failed, and with the default none of 946.
Two Chromium pages then joined with tokens whose four relays were all gone, and played through a kill and a stop of their owner.

## Leaving the list

A process knows when it has sent its last packet, so its own word can end every wait for it, and nobody has to forget it. Scripts written for the earlier manual stop a relay and then forget it, and would now get `not_found`.
A mark in the store would need sweeping, since an autoscaler never uses a name twice. Every node already remembers who has left in the last 10 minutes, for the slack, so a forget of those simply succeeds.

An existing test then failed, and rightly. A relay that is restarted without `store-members` founds a store of its own, and learns better only from a neighbour's ping. Off the list, it got none. So neighbours go on pinging it for those 10 minutes.

## The gauge

The obvious formula, reserved streams over the mean limit, oscillates, because the limit depends on the number of relays. Lessons that fill 1.2 relays ask for 3 when there are 2 (each admits a half),
and for 2 when there are 3 (each admits two thirds). So each relay reports the share of one relay that its lessons take, with no slack, and the gauge adds the slack to the sum.
It is the same on 30 relays as on 60. Relays already ping the whole ring in turn, so it needs no new message.

## The peers' address

With the peer port closed on public addresses, as an EC2 rule that names a security group has it, three nodes stayed ready and ran a lesson with no standby, in silence.
`store-members` shows which network the nodes use, so a member now advertises its host there. Other nodes are not in that list. They take the address from which they reach a member,
but only within one private range: behind a container's bridge that address would be useless, where the URL's host worked.

Four nodes with that port closed on their public addresses were all ready within 12 s. With the earlier default none was.

A node that hears no peer stays ready, since a fault that all nodes share must not close the cluster. It says so in its log, in `relays list`, and through three gauges with alerts.

## A leave that came during the delay

A model tester stopped two nodes together, and had a lesson's relay die 13 s into their delay of 15. Its clients said `leave` at one of them, which copied that to the other, and both stopped before either could store it.
The room's changes then stayed `pending`. The wait for such messages had come before the delay. It is now the last wait, and a copy goes to a peer that is staying.
