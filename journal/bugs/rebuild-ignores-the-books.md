# A rebuild lost the time that the surviving disk's book had

**State:** fixed. 0.6 lost that time too, and said so.

**Found by:** a model tester, on real processes.

**How it showed:** two of three machines were lost 5 s into a lesson, which ran on for 45 s. The store was rebuilt as the manual says, and the bill had 6 s. When the two were started again instead, it had 50 s.

**Cause:** `backup --from-disk` read only the store's copies of the books, which end with the quorum. The restarted relay then found no such room in the new store, and dropped its book.

**Fix:** that command reads the `book` beside the store, and those of other relays by `--book`. A backup also ends a visit at a long gap in a book, and keeps the next.

**Test:** `TestARebuildBillsWhatTheBooksOnDiskHave` in `cmd/brightrelay`, and `TestABackupHasTheVisitsThatBeganWithoutTheStore` in `internal/store/room`.

**Cost:** with more than three relays, the operator must copy the others' books before starting them.

**What failed:** on paper, letting a relay offer its book to the restored room. A relay that died mid-lesson has time that the earlier store may have billed after the backup, so that would be billed twice. In the backup, it goes under the first bill's ID.
