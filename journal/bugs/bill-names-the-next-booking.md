# A bill carried the next booking's metadata

**State:** fixed. No release has it.

**Found by:** a model tester, on real processes.

**How it showed:** a lesson's people left, and 3 s later the backend set the next booking in `metadata`. The first lesson's bill named that booking. With 20 s between, it was right.
In two faulted rounds, 7 of 27 bills of permanent rooms were wrong, though `POST /end` had answered before each change. One was a further bill.

**Cause:** an event took the metadata of the write that made it. A lesson's end is written 15 s after the last packet, or just after `/end` has answered.

**Fix:** such an event carries what the room had at its `timestamp`. The record keeps earlier values for an hour, up to 8 KiB. An event that needs a forgotten value has none.

**Test:** `TestABillHasTheMetadataOfItsLessonsEnd` in `internal/store/room`, and `TestALessonsLastEventsKeepItsBookingWhenTheNextIsSetFirst` in `internal/egress/events`.

**Cost:** a record holds its last hour's metadata.

**What failed:** on paper, keeping the value of the lesson's start. A tutor who came early would then be billed under the last booking. Also on paper, a copy in each page of visits, which costs up to 4 KiB for every lesson for ever.
