# An overloaded shard could stay so for 13 s

**State.** Fixed.

**Found by.** A model-run review of the checks that had been loosened.

**How it showed.** With its old bounds back, the test of shedding still needed 1.67 of a core after 2 s at a load of 5, where 1.38 fits, and had not settled 5 s later. Other loads took up to 7.2 s.

**Cause.** After a cut that was nearly enough, or a refill that was a little too much, the shard was patient for another 3 s. Cuts in a row came 0.4 s apart.

**Fix.** A shard that sheds already is not patient, and cuts again after 0.3 s in which its ticks did not shrink. Such a mild cut takes a tenth at most, and an urgent one up to 45% in place of 40%.

**Test.** `TestAnOverloadedShardPausesWhatItMustAndNoMore`, with its bounds of 1 to 4 s, and 5 s to settle.

**Cost.** A deep overload may pause a few more videos for a moment.

**What failed.** With cuts of 40% at most, a load of 5 still needed 1.40 after 2 s. A load within a percent of what fits may still be carried for longer, with ticks just under 30 ms.
