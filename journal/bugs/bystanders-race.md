# A bystander who won a race diverted the media

**State.** fixed

**Found by.** journal/address-changes.md and journal/specifications.md.

**How it showed.** Someone on the path repeats a client's check, and gets a copy of a live packet to the relay first. Media then went to them until the client's next packet, or for as long as they kept winning. And a recorded report of a client with over 64 RTCP senders was taken as new.

**Cause.** The path followed the newest packet, and the true one was dropped as a replay. The replay state of the oldest RTCP sender was forgotten.

**Fix.** When the same packet comes from the address just left, the path returns at once. From then on that session moves only by a reply to the relay's own check. A forgotten sender's highest index is kept, for 4,096 of them.

**Test.** `TestABystanderWhoWinsRacesDoesNotKeepTheMedia`, `TestRecordingOfAForgottenRTCPSenderIsAReplay`.

**Cost.** None for an honest move. The first race still diverts encrypted packets for as long as it was won by. Someone who also wins the race with the client's reply, or can drop its packets, is the path, and no relay can tell.

**What failed.** Demanding a check for every move of a path in use failed `TestMediaFollowsANewAddressButNotARecording`: it costs each honest move a round trip, and strands a client that answers no checks.
