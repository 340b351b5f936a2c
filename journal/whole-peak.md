# The whole peak, and a zone lost in it

## The questions for many machines

1. Do 40 separate relays with default settings take 2,000 joins a second to 74,000 people, and keep every promise through the eight faults, twice in a row?
   In particular: do changes stay within 100 ms when the store's members carry rooms too, and does a generator's network recover from a burst of checks?
2. In three zones, with the leader's powered off in the rush, do its 13,000 people resume within 3 s, with no failed join and no lost change? Their takeovers, an election and the joins then meet at one store.

One machine cannot say, since the whole needs about 500 cores. Eight relays with a fifth of the rooms come first: they have a relay's full load, and show whether the scripts work and how large a generator must be.
