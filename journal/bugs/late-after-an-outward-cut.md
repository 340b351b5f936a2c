# A resume after an outward cut can just miss the 3 s at 15% loss

**State:** open.

**Found by:** the scenario `cut-out`, on 6ea0cf3.

**How it showed:** a relay's packets to its clients were dropped, with every link at 15% loss. One of 8,344 resumes took 3.014 s. On 48f9ea8, the median of 8,340 was 0.91 s and the worst 2.4 s.

**Cause:** not traced. Such a cut takes the longest to tell from the clients' own outage, 0.7 to 0.9 s, which leaves the least time for keyframes that fail. One run of each build does not show whether the tail has grown.

**Fix:** none.

**Test:** none in `make test`. `brightrelay bench cut-out` plays it, in five minutes on about ten cores.

**Cost:** none.

**What failed:** nothing was tried.
