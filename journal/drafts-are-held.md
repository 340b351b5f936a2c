# A disk with a draft is a holder

A relay appends its unwritten reports to a draft on its disk. Release 0.7 encrypted that with a key in the store, which each erasure deleted, so that a dead relay held up no erasure.
Model testers broke that from both sides. [A dead store member keeps the key beside its draft](bugs/dead-member-keeps-draft-and-key.md), and [a rebuild loses the key](bugs/rebuild-loses-reports.md). An erasure of any room also voided every dead relay's draft.

The first plan was to document both. But together they decide the design. A rebuild must get the report from one surviving disk alone. So that disk alone has the report, and no erasure is done while it is away.

| Option | Verdict |
| --- | --- |
| Split the key between the store and the relay's partner | By reasoning: it hides the draft from one disk, and so loses it in a rebuild. |
| Put the key in `backup --from-disk` | By reasoning: the nodes start before the restore, and no erasure reaches a backup. |
| Store members are holders and use no key, and other relays keep theirs | Built first, and both testers' cases passed. Other relays still lost their drafts to a rebuild or to any erasure, and a dead member's key still opened a dead relay's draft. It also took two paths. |
| **Every disk with a draft is a holder** | Chosen. One rule, and less code. |

An earlier entry rejected this option, since a relay's death then leaves erasures `pending` until it returns or is forgotten. That is the price. It was already so for recorders, and for relays with no archive. The living holders still apply the erasure at once.

The first build wrote the draft anew for every job, and confirmed only after that. A full relay rests between rewrites, so erasures of long-ended lessons would have waited for seconds. The relay now knows which rooms its draft has, and only their jobs wait.

## A draft carries its key

The first build kept the cipher, to find a torn write, with a fixed key. [A rollback to 0.7 then lost the draft](bugs/rollback-loses-a-draft.md), since that release tries only the store's key and stops at the first frame that it cannot open.

| Option | Verdict |
| --- | --- |
| Two drafts, one under each key | By reasoning: twice the writes and syncs. |
| The store's key, with a copy in a second file | By reasoning: the two files cannot change at once, and 0.7 would leave the copy behind. |
| The key at the file's end | By reasoning: each append overwrites it, so a torn one loses all. |
| **The key in the nonces of three empty frames at the start** | Chosen. 0.7 opens them and finds nothing. The file stays whole by itself, so every rule for holders is as it was. |

A relay that cannot read the store's key uses a random one until it can.
