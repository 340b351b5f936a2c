# An old disk counted twice, and replaced the only good one

**State.** Fixed.

**Found by.** A model-run outside test of hosts, addresses and disks.

**How it showed.** In a restart of all nodes with one empty disk, the lagging node came back at the address of the good one. A room was lost and a removed
member's token worked, in 4 of 4 runs.

**Cause.** All nodes have one certificate, and an answer was filed under the name that had been dialled. `relays forget` and the count of a quorum trusted an
address in the same way.

**Fix.** Each request between members names its addressee, and each answer its sender and that one's list of members (`member/names.go`). Clients name the
member in each call too. ce391a4 names nobody, so a survey also counts two answers from one socket address as one.

**Test.** `TestAnOldDiskAtTwoAddressesIsNoMajority`, `TestAnotherMemberDoesNotAnswerForOneThatIsGone`.

**Cost.** A few headers.

**What failed.** Refusing unnamed answers would stop a rolling upgrade. A member of ce391a4 that is reached at two different socket addresses still counts
twice.
