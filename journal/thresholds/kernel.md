# Thresholds: the kernel

These are the exact rules behind [the manual's page](../../docs/kernel.md), as of cluster version 4. The code has the last word.

## The device's queue

Before it resends, the relay reads how many bytes wait in the queue (qdisc) of the device that has its address. If that device has no queue, it takes the worst of the machine's cards. This needs no privilege.
It drops a resend that would not pass them in time at the device's recent rate. A queue that has been long in the last 10 s, or a slow reading, costs up to 100 ms more.
A class or flow that a socket's packets have overtaken in the last 10 s does not count for it, so a throttled upload stops no repair. A `netem` queue always counts. So does a class that holds any viewer's media, for all viewers on that shard, so do not throttle by their addresses.
The relay sends its last copy of a packet earlier by as much. Readings [take some CPU](../bugs/resends-leave-late.md#winning-the-repair-back) while links are lossy, and more on a kernel that lists every device for each.

### What still uses the sockets

- TURN, loopback, and devices that are not named.
- Fragments, IP options and extension headers, VLAN tags, and packets too large for the path's MTU.
- Link-local addresses, and packets that claim to come from this host.
- Packets for a route into a tunnel, or for a neighbour that the kernel has not found.
- Everything for a client whose packets came by the socket in the last 10 to 15 s. So a redirected port or an IPsec tunnel keeps working.
- The first 16 messages for each client, and all for a standby connection.

The relay asks the kernel for each client's route, and again when a route, rule, address or device changes. That takes about 50 µs for each client. It learns of a smaller path MTU or a redirect within 100 ms.
