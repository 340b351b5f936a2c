# A kept connection brings back the delay of its last epoch

**State:** open. It came with [kept connections](moves-in-a-row.md), and has stayed within the 3 s.

**Found by:** a model-run outside test of that fix, in about 230 relay faults with Chromium and Firefox.

**How it showed:** the uplinks fell to 350 kbit/s behind a deep queue in one epoch, and healed in the next. The room then returned to that relay, on clean links. Sound was back after 1.5 to 2.0 s, against 0.4 s on 4f52032, for 4 of 4 listeners.
The picture ran 0.8 to 1.1 s late, and was still 0.3 to 0.5 s late after 20 s. With no queue, sound took 0.55 s. With a fault that is slower to detect, it may pass 3 s.

**Cause:** by inference, the audio receiver's buffer keeps its history of delays while the connection rests. That may also be the 0.25 s that reuses add on clean links.

**Fix:** none. Untried: do not keep a connection whose sound was buffered for long.

**Test:** none.

**Cost:** none.

**What failed:** nothing was tried.
