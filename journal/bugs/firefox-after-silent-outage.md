# After a long silent outage, Firefox can stay out for 5 to 12 s more

**State.** Open. No time is promised after a client's own outage.

**Found by.** A model-run outside test of the clients.

**How it showed.** All of a student's packets were dropped for 45 to 130 s. In 4 of 8 returns she was connected 7.7 to 10 s after her link, and in the others within 2.4 s. Seven more returns had four of 5.8 to 12.2 s. After outages of 10 and 20 s it took about 1 s, and Chromium took 0.6 to 1.2 s in 4 of 4.

**Cause.** Traced in part. A dial to the owner hangs though the link is back, until the SDK gives it up after 5 s, and so may the next. Firefox does not close the TCP connection of a WebSocket that is given up while it connects: `ss` showed 12 to 14 to the owner, most of them deep in back-off. It probably has a new dial wait for one of those, but that was not shown. It is not [the delay after failures](firefox-after-outage.md), since it also comes with that switched off.

**Fix.** None. A page cannot close those connections. Fewer dials in an outage would leave fewer, but would slow every return, also in Chromium.

**Test.** None in CI, since it takes an outage of about 45 s and then comes only every other time. To play it, drop all of a Firefox's packets to and from three relays with `nft` for 70 s, and time the state `connected` from the end of that.

**What failed.** Nothing was built.
