# Disks that sync in 0.2 s let in six people a second

**State:** open. A model found it at f56a07b1.

**How it showed:** the API made 600 rooms in under 30 s, but hundreds of their members waited past the SDK's two minutes, on idle cores.

**Cause:** a join's read and write take 0.9 to 2.5 s there, for any number of rooms. The line takes that for overload, and stays at one room a call.

**Tried by the finder:** a slow call of 2 s, and a least window of 32. The second doubled the rate, and neither was enough.

**Next:** read from one member first, and judge a window by whether a smaller one was quicker.

**Test:** `TestDisksThatSyncInAFifthOfASecondLetInAHundredASecond` is expected to fail.
