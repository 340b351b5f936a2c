# A removed member's token filled a node's memory, or blocked a room

**State.** Fixed.

**Found by.** A model-run outside test of buggy clients.

**How it showed.** Posted leaves took a node past 3.5 GB in 102 s, and held up other rooms' leaves for 15 s. Refused dials held 12 kB each for a minute. Without a quorum, leaves piled up for good. Forbidden calls had most of a room's changes refused. One client's refusals pushed all others out of the log and the reports.

**Cause.** A token stays valid until it expires, and each of these five paths queued or kept something for it before any limit for its member applied.

**Fix.** Each path first takes from the member's own share, in `internal/platform/perkey`. A member has 8 leaves and 8 new sockets a second, in bursts of 40, and 20 leaves in line. A relay holds 128 of their leaves that came by no session. An ended socket is remembered by its key alone. A member has one call in a room's line, and only after a read has shown them to be its tutor.

**Test.** `TestOneMembersLeavesCannotFillTheLine` and `TestRefusedDialsLeaveOnlyAFewKeys` in `internal/control/signal`, `TestOneMembersUnsettledLeavesAreBounded` in `internal/control/cluster`, `TestAForbiddenCallTakesNoTurnOfItsRoom` in `internal/control/api`, and `TestOneMembersRefusalsHideNobodyElses` in `internal/egress/report`.

**Cost.** One more read of the store for each control of a tutor. A member who floods a relay can lose their own true leave, and then counts as having vanished.

**What failed.** Forgetting a socket as soon as it ends was rejected: its second carrier may still come for the reason.
