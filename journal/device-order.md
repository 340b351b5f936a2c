# The store orders a member's devices

## The problem

A laptop loses its link, its member joins on a phone and leaves, and the laptop comes back by itself, with camera and microphone on.
[The first fix](bugs/replaced-device-returns.md) compared ages: the record kept up to six absent clients for each member, each with a lower bound on its age.
That took about 290 lines in three packages, and left two cases with tests that were expected to fail: a client that had never been admitted, and one
whose room had lost all its relays and then moved or stood empty. An age is only known while some relay watches it pass, so no further patch could close them.

## The rule

Clients already send `seen`, the highest route that they have had, and the store's revision orders routes. So the record keeps one `room.Device` for each member: the last client
that answered a relay, and the revision at which it was let in. Another client whose `seen` is below that is `replaced`, at any node, before it gets a route. Ages now decide only between two live connections.

## Options

All were reasoned through; only the last was built.

| Option | What goes wrong |
| --- | --- |
| Stamp the device with the revision of the write that stores it | That write comes up to 250 ms after the client has answered. A page that is reloaded meanwhile gets a route from before the stamp, and is refused for good, by a page that has gone. |
| Store it in the write that admits the client | A dial that was given up and arrives late would replace the device in use. Pinging first costs a round trip on every join of a weekly class. |
| Stamp it with the revision at which it was let in | Nobody is locked out, since the client was alive after that revision. But until the write lands, other nodes hand the laptop a route above the stamp. A laptop that reaches a standby and not the owner dials often enough to get one. |
| Have clients send their first route | That closes the gap, but only for new clients. |
| **That stamp, and the name of the device before** | The name covers the gap, and clients without `seen`. The stamp covers all earlier ones. |

## What else had to hold

- **No write for an ordinary join.** The admitting write names the client, unconfirmed, if the member has no device, and a `leave` frees the place in the write that takes the client off the list. The confirmation
  goes with whichever write comes next. Only a change of device forces one, as before. `TestOnlyAChangeOfDeviceCostsAWrite` counts them.
- **Only the store raises a client's revision.** An owner sends its route before it asks the store, so that a slow store does not look like an owner out of reach. A former owner that is cut off would so give
  a new client an old `seen`, and have it refused everywhere else. That early route now carries no higher revision than the client's `seen`, and so 0 for a new client. Leaving it out for new clients was tried first, and failed `TestAnOwnerThatWaitsForTheStoreShowsThatItCanBeReached`.
- **So revisions count only from cluster version 2.** An owner of 9cdb8be still sends its stale revision. That was overlooked, and a model-run outside test found it: in a rolling upgrade with that owner cut off,
  12 of 12 members' only devices were refused for good. Until the version is raised, a device is stored with no revision, and keeps out only the one that it names.
- **Only the owner judges a listed client.** Otherwise one of two racing devices could lose at the owner by age, and the other at another node by a late dial.
- **A client with no route counts as new.** No relay can tell it from a reloaded page. So the SDK's limit on `join` counts sleep, and the Go client ends if it sleeps 20 s before its first route.
- **Earlier records open.** Their marks in `absent` are read as the name of the device before, and the list is not written back.

## What is left

Of two devices that were both in their first join, the older could stay. That is [fixed for clients that say so](bugs/older-joining-device-stays.md).

## Tests

`internal/node/replaced_test.go` has the two cases that were expected to fail. Their clients now send `seen`, as ours do.
