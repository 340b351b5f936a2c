# Of two devices in their first join, the older could stay

**State.** Fixed for the SDK and the Go client. Open for earlier clients, which are judged as before.

**Found by.** Reasoning about [the order of devices](../device-order.md).

**How it showed.** Only in a test of the lesson's state machine: the younger device was refused as `replaced`.

**Cause.** It had its route before the older was let in, and a route below a device's revision means an earlier device. A new page whose route lacked a standby's address could be refused in the same way.

**Fix.** A client says `first=1` until its first welcome, for at most 20 s. Its route then does not count against it, and the owner goes by the two ages.

**Test.** `TestOfTwoDevicesInTheirFirstJoinTheYoungerStaysThoughItHadItsRouteFirst` in `internal/control/lesson`. `TestOfTwoEarlierClientsInTheirFirstJoinTheYoungerIsAdmitted` is expected to fail.

**Cost.** A device that is still joining gets in even if a younger one has come and left within those 20 s.

**What failed.** Going by the dial's age alone was rejected, since a slow dial of a device that has been in the lesson seems young too.
