# A room's lives, and time in doubt

## The problem

An application deletes a room, and makes or restores it again under the same ID. Relays learn of that at different times, and their books outlast it. Model testers showed two kinds of wrong bill on real processes of f56a07b1.

| Kind | Cases |
| --- | --- |
| One life's time was billed in the next | A late mirror call, in 5 of 6 rooms. A restore just after a deletion billed 79 s for 43, with no fault. |
| Heard time was dropped in silence | A deletion while a relay was cut off lost 40 s in 4 of 4 rooms. So did a re-creation, a damaged page, and a snapshot that lacked the room. |

## The rules

| Rule | How |
| --- | --- |
| Evidence names its life, and counts for no other. | A `Life` is a record's identity, its creation, and when it took a deleted room's place or was restored. `Hearing` carries it, so every mirror call, presence and entry does. |
| A life that ends in doubt leaves remains. | The write that ends it stores its last 400 visits under `remains/`, for three days. Its books are judged against those by the same `AddLate`. |
| A span leaves a book as billed, as no attendance, or as doubtful. | A doubtful one is logged in full and counted, and enters no bill. |

A life is in doubt if it ends with a client, a former owner, an open visit, or [a visit that has just gone to a page](bugs/ordinary-deletion-raises-doubt.md). So is one that, in its last three days, had a lesson with several owners, lost a former owner between lessons, had a visit whose end nobody saw, or whose owner had time to bill late.

With no remains, an owner's span is doubtful unless that owner saw a record cover it. It looks at its last record and at the answer to its last write, since a deletion can come before its next note.
A standby's span is then dropped, since the owner's book answers for the same time.

Release 0.7 stamps nothing. Its evidence counts for a life from that life's start, and what is earlier goes to the remains of its time.

## Options

| Option | Why not |
| --- | --- |
| No stamp for a restore, and no late time from before it | Built first. It passed the scripts. But a relay that is cut off goes on serving the old life, and that time was dropped or went to the next booking. Its mark was also in a part of the record that release 0.7 drops. |
| A stamp on the mirror call and the presence only | Built first. A keeper reads its records and its lessons at two moments, so it could still file one life's spans under another. It also [refused every call of release 0.7](bugs/standby-refuses-release-0.7.md). |
| Keep the visits in the record while a former owner is listed | One leaves that list on its clients' word, with its book unread. Then the record can go. |
| Keep only how far each member was billed | It loses late time between two visits. |
| Leave remains of every room | One more key for each lesson of an application that deletes its rooms, for three days. |
| Note each deletion's last visit beside the room's calls | It would spare the false alarm after a crash, but only for the minutes that those last. Not built. |
| Recover from the ledgers | Every relay would hand in its disk for one room. |
| Bill late time before a relay leaves the former owners | That was the only guard. It had one try, and held up each round of upkeep for up to 3 s. Late bills now have a loop of their own, and a cluster of version 3 leaves remains too. |

## What failed

- **I first doubted every span that a missing room's owner still had.** A book keeps a covered span for 17 s, as proof of a short gap, so that raised the alert at ordinary deletions. It also logged each span twice.
- **Remains ended at the life's end.** That cut off what a relay served while the deletion was pending. Only evidence with no stamp ends there now.

## Costs

| | Writes |
| --- | --- |
| An undisturbed lesson, a takeover, an ordinary deletion | None. On three nodes, 60 lessons were deleted in five ways: in mid-lesson, after `end`, after the leaves, at the bill, and after a client vanished. They left no remains, no doubt and no further bill. |
| A life that ends in doubt | One put in its last transaction, perhaps a read of its pages, and a share of a batched delete |
| Its late bill | One transaction |

A record has up to 48 bytes more, and only after a re-creation or a fault. A mirror call has about 50 more than in 0.7. A relay that still has a span of a deleted room reads the store twice. A join's CPU was not measured.

## Limits

- A relay that crashes within seconds of a lesson's end can doubt that lesson, if its room is deleted before it returns.
- A room that release 0.7 deletes leaves no remains, and that release sweeps none.
- With no webhook, no remains are left.
