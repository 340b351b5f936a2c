# A room's identity, and deletions that wait

## The problem

An application may delete `maths` and make it again a second later. The second room's epochs start again at 1.
In bcdecc3 a relay kept what it knew of a room under the ID alone, for a minute after the last session.

An outside test turned that into a wrong answer with one fault at a time. The first room had a takeover, so its standby
remembered that the owner of epoch 1 had lost its clients. The second room's owner was then cut off together with its
members. The standby took over, matched its old memory against the new epoch 1, stopped waiting after 21 s, and acknowledged
a removal. The removed student went on hearing the tutor. With another ID for the second room, or no takeover in the first, the removal stayed `pending`.

A second test showed that `restore` never waited for any relay. Over a pending deletion it answered 200 while the earlier room still played.

## The model came first

The 21 s wait and the memory that fed it went with the claims. The first test passed from then on, so it would have been easy to stop there.
`tools/model` was extended to deletions, new rooms and restores, to see what else compares epochs across rooms. It found two more ways.

| Found | The trail | States to find it |
| --- | --- | --- |
| Stale words | A client told relay B that it had left every epoch below 2. In the next room, the same client name is listed under a former owner of epoch 1, and B takes it off. | 27,124 |
| Stale chores | B plans a round of upkeep while it holds the first room at epoch 2. The write meets the second room, which is also at epoch 2 under B, and edits it by what B knew of the first. | 859,773 |

Both need seven writes after the deletion. From a fresh room that is beyond a full search, where five writes already take 5 million states.
Starting the search just after the deletion, with the relays still holding the old record, brought it to 900,482.

The model treats the removal of a closed record as one step with its evidence. Reading the code against that step found a third way. The API removed
a closed record if its creation time was that of the record it had closed, and a restore brings a creation time back. So a slow deletion
could remove the record of a later, pending one, whose repeat then had nobody to wait for. It now removes only the revision that was confirmed.

## Options

| Option | Why not, or why |
| --- | --- |
| Tell rooms apart by their creation time, as bcdecc3 did in places | A restore repeats it, and so can a clock. It already needed a rule that added a millisecond. |
| Never let epochs start again: begin at the store's revision | It needs no new field. But the API documents a new room's epoch as 1, and applications may count moves by it. |
| Put the member's incarnation into each client's key | It cures stale words by construction, but not stale chores. Old and new nodes would disagree on every key during an upgrade. |
| A new identity for each room that the application makes | A room that is made over a pending deletion must go on waiting for the old relays, and the old clients' words are the evidence that ends that wait. A new identity would discard them. |
| **An identity for each record, kept for as long as its epochs go on** | Chosen. It is one random field. `room.Tenure` joins it to the epoch and the owner, and the planner compares that as a whole. |

Records of earlier releases have an empty identity, which differs from any that is drawn, so nothing is migrated.
A change of identity ends no session by itself, because a node of 38a3309 may drop the field during an upgrade.

## Restore

A restore now waits for every room in its page, also those that it keeps, since it cannot tell a repeat from a first call.
It used to take a closed room off its relays. That left nobody to hear the old clients say `leave`, so with a dead owner the wait
would have lasted until that relay was forgotten. It now keeps the relays, as making the room again does.

A pending page must not keep the later pages from the store, so the command goes on and fails at the end. A repeat counts the rooms of the first try as kept,
and the command would have told the operator that nobody needs a new token. So the `pending` answer carries the counts.

## What is left

A rebuilt store has only the backup's evidence about the old one's relays. [A restore waits for those that it names](bugs/relay-left-out-of-a-rebuild.md).
A backup does not know the lessons that began after it.
A relay of the old store stops as soon as it reaches the new one.
