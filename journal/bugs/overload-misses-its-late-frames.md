# `bench overload` misses its bound on everyone's late frames

**State.** Open.

**Found by.** A tester, which is a model, on a quiet machine.

**How it shows.** `total.late_frames` was 3.9 to 9.3% in five runs of six, against a bound of 1%. On 57ca6be4 it was 1.3 to 1.8% in three of six. The running pairs missed their own bound once in each six: 2.9% now, and 0.9% then.

**Cause.** In part, a lesson that used to be refused now gets in after [waiting for space](../here-or-not-now.md), and the frames of that wait seem to count as late. In three runs a class joined after 9 s, with 43 to 62% late frames and usual delays.
The other two runs were not traced. Those who get space after waiting have not been paced by the door, which may be what the running pairs met.

**Test.** None in `make test`. Run `brightrelay bench overload --relay-cores 0`. Its bounds are unchanged.
