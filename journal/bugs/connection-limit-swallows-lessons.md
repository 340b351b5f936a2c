# A relay at its limit of connections still gets lessons

**State.** Fixed.

**Found by.** A model-run outside test, at a952c4fe.

**How it showed.** One relay of four was at `max-connections`, or at its limit on open files. 44 of 300 people never got in, beside three relays with space.

**Cause.** Only the hub knew the limit. Placement preferred the relay with the fewest streams, which was the one that refused. Standbys' sockets could also take all of its connections.

**Fix.** A relay reports the people of its running rooms, and how many it has connections for. Placement, drains, evening out and the count of relays needed go by both. Standbys' sockets get half of the connections at most, and a relay that has given those out is passed over as a first standby.

**Test.** `seats_test.go` in `internal/control/cluster/plan`, and `TestStandbysChannelsLeaveHalfOfTheConnectionsToTheRelaysOwnRooms`.

**Cost.** A member who stays away still holds a place. A client that is refused a standby's socket asks again every 2 s.

**What failed.** Nothing was tried in vain. Lowering only the limit in streams was ruled out on paper: a class of eight is 56 streams, so it would be refused with 50 connections free.
