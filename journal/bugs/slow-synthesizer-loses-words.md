# A synthesizer that was slow and then fast lost a quarter of its speech

**State:** fixed. A model found it, and 0.7 has it.

**How it showed:** of 4 s of speech that came first at 0.6 of real time and then at 3, the gateway sent 3.08 s, and said `spoken`.

**Cause:** anything that came no faster than real time counted as a live stream. Its shortfall was then won back by dropping frames.

**Fix:** nothing is dropped until a second of sound has come within 60 ms of real time, from both sides.

**Test:** `TestASynthesizerThatIsSlowAndThenFastLosesNothing`.

**Cost:** a live stream whose pieces always waver by over 60 ms keeps the delay of its stalls. A synthesizer that holds within 6% of real time for a second still cannot be told from one.
