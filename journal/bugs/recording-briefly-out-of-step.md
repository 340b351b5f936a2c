# A recording's sound and picture are briefly out of step

**State:** open, and not traced. It may lie in the test's page rather than in the recorder.

**Found by:** a model tester, in one of six runs of `web/test/recording.test.js` on four cores of a busy machine.

**How it showed:** for one of three people, two flashes in a row had their beeps 108 and 151 ms late, against a bound of 80. Their other 18 were within 36 ms.
The test already left out the manifest's gaps and the page's stalls, of which that page had four. It sees only stalls of the page's main thread, and none of its audio thread, so look there first.

**A likelier cause, from reading only:** two flashes in a row is how a leap of a camera's timestamps shows, which the recorder notices 2 to 4 s later. By their count, these were the last two before the recorder's death, so its correction would never have been stored.
