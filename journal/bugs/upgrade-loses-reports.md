# A plain upgrade from 0.6 lost reports

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** A relay of 0.6 with no `data-dir` lost a whole report at its restart, in 4 runs of 4, and `missing` was empty.

**Cause.** 0.6 sends its name under the key `from` in each call about reports. 0.7 used that key for a time, so it answered every such call with 400.

**Fix.** The time has the key `since`, and `from` is passed over.

**Test.** `TestEveryCallOfEarlierReleasesIsReadWhole` in `internal/control/cluster`. Its bytes came from each release's own code: a build that logged its calls in a cluster of three, and one value of each call with every field set by reflection. Each is read and written again, and must give back all that it had. It does not check that earlier releases read this one's bytes.

**Cost.** Between this release and 0.7, an answer also has the parts that the time would have left out.
