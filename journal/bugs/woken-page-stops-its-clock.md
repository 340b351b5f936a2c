# A page that woke from a freeze stopped its failover clock

**State:** fixed. No release had it.

**Found by:** a model tester, who read the rule that [leaves a visible page's stalls out](join-on-saturated-cores.md) of that clock.

**How it showed:** a hidden Chromium tab was frozen for 27 s and lost its network, as on a phone. It was woken and shown, and its network came back 1.5 s later.
Three of four tabs then dialled nothing for 27 s. The fourth was shown half a second after it woke, and was back in 0.6 s.

**Cause:** each reading of the clock judged all the time since the last tick anew, by whether the page was visible at that reading. A socket's event came while the page was still hidden, so the freeze counted.
The next tick came when it was visible, so the freeze was taken off again. The machine's own clock never goes back, and so stood still for as long as the freeze had lasted. No time limit ran out and no pause ended.

**Fix:** each stretch of time is judged once (`Stalls` in `web/sdk/connections/ticker.js`). Four of four tabs were then back in 1.4 to 3.0 s on a very busy machine, and all dialled within a second of being shown.

**Cost:** none.

**Test:** "a page that wakes hidden, and is shown before its next tick, still notices a silent relay" in `web/test/relays.test.js`.
