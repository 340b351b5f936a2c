# A lesson held during an upgrade gets a diagnosis by chance

**State.** Fixed. No release had it.

**Found by.** A model tester, beside version 0.5.

**How it showed.** A student waited on an upgraded relay, whose partner ran version 0.5. Some reads of the report said that they were not let in, and others "Nothing went wrong".

**Cause.** The partner's copy lacks `waiting` and `not_sent_to`, and the reader kept either of two samples for one time.

**Fix.** The reader drops a sample of version 0.5 where another part has that time with those fields.

**Test.** `TestACopyByVersion05HidesNoTimeInTheWaitingRoom`.

**Cost.** One more pass over a report's samples.
