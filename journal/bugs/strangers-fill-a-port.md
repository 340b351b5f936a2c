# Connections with no token closed the public port

**State.** fixed

**Found by.** A model-run outside test of the signalling protocol and the guards. The form with one byte was in journal/join-crowds.md.

**How it showed.** 900 connections that each sent one byte, under a limit of 1,000 files, left no join, API call or `/readyz` for 14 s. Connections that asked for a file and never read it did so for good.

**Cause.** `connlimit` took any connection that had sent a byte for busy, and nothing limited a write. The ports of TURN, the peers and the store had the same rule. Reading the code showed two more doors: TURN had a second limit that refused newcomers, and a WebSocket that was refused counted against `max-connections` until its client closed it.

**Fix.** One rule for every port: a connection can be displaced until it shows a credential (`connlimit.Keep`), and again once it is idle or refused. A member has 20 dials under way at most, refused sockets do not count, and an answer to a stranger has 60 s. TURN's own limit is part of its ports' share, and a connection with no allocation may send 64 KiB.

**Test.** `TestStrangersOnEveryPortHarmNoCallAndBarNoJoin` on a real node; `TestStrangersOnAFullPortDisplaceOnlyEachOther`, `TestStrangersDisplaceNoMemberOfTheCluster`, `TestAStrangersBytesAreBounded` and `TestOneMembersDialsCannotFillTheDoor`.

**Cost.** On a full port, a page that is being downloaded can be displaced. So can an honest newcomer, if a flood opens as many connections as the port has places (4,000 or more) before its request arrives. No limit goes by address, so that remains.

**What failed.** A `WriteTimeout` alone turns the second form into the first.
