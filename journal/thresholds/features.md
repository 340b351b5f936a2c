# Thresholds: bills, reports, recordings and operations

These are exact rules that the manual's task pages leave out, as of cluster version 4. The code has the last word.

## Recordings

A lesson that one cannot join goes to another. A recorder reads `--keys` again when a relay refuses it, and exits with an error if it is idle and none has accepted it for 10 s.

The picture is 1600 by 900, with a cell for each of the most cameras that were there at once. A shared screen takes 1280 by 720 of it. During a fault, the last picture is held for up to 5 s.
The video ends when the last member has left.

## Backups

It restores the rest, names a room and fails if it cannot read that room, or if its ID has gone to a room that lacks its attendance, members, `needs_tutor` or `record`.

`backup` protects an earlier file of the same name:

- If a record [cannot be read](../../docs/store.md#damaged-disks), the command fails and leaves `rooms.json` alone. It saves the other rooms to `rooms.json.incomplete`, which `restore` also accepts. The same happens if a room is half restored.
- If the old file may hold data that the store has lost, the command keeps both, and adds the date to the old one's name.

## Reports

A relay copies its samples to another each second, so its death loses at most 3 s of them. When either dies, the other writes its copy within 7 s. It also logs them in its `data-dir`, and writes them when it restarts.
That log is encrypted, and any erasure voids a dead relay's. With no log, and no partner left, up to 15 minutes are lost and named in `missing`. Where they go next depends on the nodes' settings:

Without an archive, the nodes copy what a lost disk held a minute after its loss, or within two while other relays restart. They make copies only within nine tenths of their `report-disk-mb`.
A relay that is no member of the store moves its reports to the others when it is drained or stopped. A stop allows 10 s for that, so drain a relay that has many first, and wait until `reports` in its data directory holds no day's folder.
A relay that stops with reports on its disk stays listed, and so is named in `missing`, until it returns or you forget it.

## Events

Retries are 1 s to 10 minutes apart. A type or a room that keeps failing does not hold up the others.
A receiver is down once it has given no answer, 429 or 5xx for three rooms in a row. Within two minutes, each node then slows to one request every 15 to 30 s.

If all of a lesson's relays have restarted, and the first to join is not one of its earlier clients, a new lesson begins. So a store that returns to a snapshot bills no new lesson under an old ID.

## Messages

Its recipients are fixed when a relay takes it, so whoever joins, reloads or is let in later does not get it. That holds through failovers.
After a restart, messages between students wait up to 15 s for the tutor to come back. So do those that are on their way when the tutor leaves.

## Without a deadline

A node dates a change by when it reached the machine. It dates the first API call on a connection by when the connection was made or last answered, since a partition may have held it.
A retry on the same connection gets a new date. A proxy shares its connections among callers, so calls through one are dated wrongly.

| If the change | The node |
| --- | --- |
| Is not stored 2.5 s after its date, or its caller has disconnected | Stops trying to store it. |
| Lay unread for 1 s, as when the process is paused | Refuses it, on Linux. |
| Was sent into a partition | Drops the connection within 3 s, on Linux, or 15 s after a page of rooms. |
| Was overtaken, as above | Refuses it. |
| Adds a member who was removed since its connection was made or last answered | Refuses it. |

Deleting a room counts as removing everybody. Sending a `members` list counts as removing all others, unless that call creates the room.
So with a connection pool, adding someone soon after such a call can take one more try for each idle connection.

### Adding a removed member

A room remembers for an hour that a member was removed, unless it is deleted, or 32 others are removed or have their permissions changed.

A call without a deadline that would add them is refused after a second. The next one is accepted, at any node, unless they were removed again in between. A held call is not repeated, since its caller has given up.
Two held tries that arrive over half a second apart do pass for a call and its repeat, as does a proxy's own retry.

### What a node cannot detect

Any other late call can take effect in these cases. If one of them adds a member, that member gets no media until you make them a new token.

- The call was held before its connection was made, by a proxy or by your own kernel. Cancel any call that you give up on.
- A partition too short to end the connection held it, and it changes a budget, a name or a role, removes someone, creates or deletes a room, or follows the room's creation with another list.
- The clocks of the two nodes differ by more than the time between the two calls. Three or more nodes keep within 0.5 s of each other by themselves.
