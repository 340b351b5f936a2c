# No room expires by default

## The problem

A room that nobody had changed or joined for seven days was deleted, unless a long token held it. A model-run review of the promises found two ordinary cases: a lesson that is booked a fortnight ahead, and a weekly class over a holiday.
Both lose acknowledged membership, and nothing says so until the lesson fails to start.

## Options

| Option | Why not |
| --- | --- |
| A longer default | It moves the loss to a summer holiday, where it is rarer and so harder to find. |
| Expire only rooms that have had a lesson | A weekly class has had one. |
| A lifetime for each room, set by the application | An application that knows it can delete the room. It may come later, and needs this default anyway. |
| **Keep every room, and alert** | Chosen. A full store refuses new rooms and says why, which loses nothing. |

## What it costs

An application that never deletes rooms fills the store. 150,000 rooms took 450 MB, so the 8 GiB quota is about 2.8 million.
`StoreFilling` fires at 1 GB, near the 300,000 rooms that have been tested, since the member's memory and the time to copy it grow long before the quota. It waits an hour, so that a rush's history does not set it off.
`StoreNearlyFull` became critical. Names of members now stay until someone deletes them, so the changelog tells operators who relied on the default to set it.

## Stored rooms and older nodes

A record holds its last use, and no lifetime. So the rooms of every release are kept from the upgrade on, with no migration.
An older node that leads the sweep still deletes by its own setting, as it would have without the upgrade. Writing a far-off booking into each room would stop that, but it would rewrite the whole store and then defeat a later `room-expiry`. It was not built.

## A trap

A token noted the room's use once a tenth of the expiry had passed. With an expiry of zero that is every token, and so 2,000 more writes a second in a rush. It is now once a day, which keeps the date right if expiry is turned on later.
