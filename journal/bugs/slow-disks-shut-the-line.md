# Disks that sync in 0.2 s let in six people a second

**State:** fixed. A model found it at f56a07b1.

**How it showed:** the API made 600 rooms in under 30 s, but hundreds of their members waited past the SDK's two minutes, on idle cores.

**Cause:** a join's read and write shared one timeout, and took 0.9 to 2.5 s there, for any number of rooms. The line took that for overload, and stayed at one room a call.

**Tried by the finder:** a slow call of 2 s, and a least window of 32. The second doubled the rate, and neither was enough.

**Fix:** the read and the write are two calls, and a write is slow only beside [the quickest of late](../here-or-not-now.md#the-window). With the members' quicker reads, seven nodes let in 110 people a second.

**Cost:** in an overload of over a minute, a takeover may wait behind 1.5 s of joins.

**Tests:** `TestDisksThatSyncInAFifthOfASecondLetInAHundredASecond` and `TestPromptReadsNeitherWaitForASlowWriteNorLetASecondBegin`.
