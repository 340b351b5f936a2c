# A restart leaves both copies of a report in one zone

**State.** Fixed. No release had it.

**Found by.** A model tester, in the fix of [reports that left with their relays](reports-leave-with-their-relays.md).

**How it showed.** Six nodes ran in three zones with no archive, and three of them restarted in turn. One report of twelve was then in a single zone, and went with it.

**Cause.** A relay that stopped gave its files to any two others. Its partner was in the next zone, and so was its next choice.

**Fix.** Whenever files are shared, they first go to relays in zones that lack them. Only then does a second relay of one zone count.

**Test.** `TestAHandoverLeavesEachFileInTwoZones`.

**Cost.** A cluster without zones may offer a file twice before it gives the second copy.
