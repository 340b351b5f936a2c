# Whose clock a starting node believes

**Problem.** Tokens and the expiry of rooms go by the median of the nodes' clocks. After a power loss of five machines, one came back 20 hours behind, and a
new token was refused as expired. A test reproduced it: that node had signed by its own clock.

**The first cure was a wait of 350 ms** for peers to answer (b159da1). It was made for one node that restarts among running ones. When all start together, none answers
before it has joined, so each wait ran out. And one peer that did answer could not outvote it.

| Option | |
| --- | --- |
| Wait longer | Any limit runs out in some restart, and each delays every start. |
| Wait for a majority of clocks | Three nodes with one down have two, which is no better than their agreeing. |
| **Give the clock while starting, and join once one peer agrees within a minute or two have been heard** | Kept (964eeca). Two tests that failed in 5 of 6 runs passed 80 of 80. |

**The price.** With one of three down and the other two a minute apart, a starting node stays unavailable, and logs why. That is the one case in which nobody can know the time.
With an external store, a last survivor must still be able to start and forget the others. So there, 10 s with the store and without any peer is enough.

A node that was cut off also used to forget its peers' votes after ten minutes, and fall back to its own clock. It now keeps the last two.
