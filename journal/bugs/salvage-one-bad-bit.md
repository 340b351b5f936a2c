# One bad bit made salvage save nothing

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** With a bit in an old entry of the log, in the form of one record, or in the structure of one page, 0 of 200 rooms were saved.

**Cause.** Salvage gave up on any damage but a wrong checksum, and bbolt gives up on a file with one bad page.

**Fix.** A garbled record gets a stand-in in salvage's copy, and is named. A damaged log is rebuilt from its whole records, up to the first entry that the
database lacks and that is missing. The same disks give 200 and 199 rooms.

If the database fails its check, salvage walks the tree itself (`member/pages.go`) and writes a new file (`member/rebuild.go`). It takes a page's kind and count
from its elements, and a wrong link by its key. It uses the commit before the last if that is in better shape, and the log makes up the difference.
The result is then always `.incomplete`, and the error says that any room's last change or deletion may be lost.

Of 600 random bits in the pages in use of a disk with 100 rooms, 520 cost no room and 80 cost one. Each of those 80 results was marked as incomplete.

**Test.** `TestSalvageLosesOnlyWhatABitHasHit` and `TestSalvageGetsPastADamagedPage`. The latter also tries random bits with `-flips N`.

**Cost.** A second copy of a damaged database in the temporary directory. A page that is wholly unreadable still costs what it holds or leads to, which for the
records' top page is all that the log does not have.

**What failed.** The first version left etcd's own records alone where the file passed its check, and a bit in a member's address made etcd panic. They are now always replaced in the copy.
Scanning the raw file for records with good sums was considered and not built. Free pages hold rooms that were deleted long ago, and it would
bring those back with their members. Naming only the rooms that are older than the lost page was weighed and left: a lost record also changes what the log's later writes decide.
