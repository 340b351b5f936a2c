# Rooms that moved with no fault

**Problem.** A student's own trouble must move nothing. Yet 9 of 597 lessons with a `mobile15` member moved in a soak, every
change of address moved a room, and 219 rooms left healthy relays in a forty-relay run.

The rule had been: complain when the owner fails me and the standby does not. Each cause below is a way in which that
comparison was unfair to the owner.

## One cold connection against a warm one

I expected a long burst of loss, but the arithmetic was against it: 750 ms of a 40 ms mean is e^-19. Printing the client's state
at each complaint settled it. In 2,000 joins over `mobile15`, all four complaints came 3.5 to 3.9 s into the stay, with no
session to the owner yet. One TCP connection to the owner had gone into back-off, while the standby's was open and carried
twenty pings a second. So it was a cost per join, not per minute.

| option | |
| --- | --- |
| Wait longer on the one connection | TCP's back-off doubles, so the tail shrinks slowly. Not built. |
| Three tries of 1 s | By estimate one try in seven fails, which leaves about one join in a thousand. Not built. |
| Let the standby ask the owner whether it hears others | The complaint would need a kind, and an owner with no people cannot say. Not built. |
| **Three tries of 2 s** | Kept. |

The price: the first joiner to an empty relay that no client can reach waits 6.6 s, not 2.6. A relay that has people is found out
by them within a second, as before. A client whose live session ends gets no extra tries, because the 3 s promise is running.

## TCP to the standby against UDP to the owner

When a NAT forgets a UDP mapping, the WebSockets live on. The standby answers, the owner is silent, and the move helps nobody: the
path to the standby is as dead. The Go client now sends ICE checks to both while it suspects, and needs the standby's
replies as well as its pongs. The check to the owner also cures the cause.

A page cannot make a browser send a check, and Chromium's come every 2.5 s. So the relay has to know. It looks a packet
from an unknown address up by its SSRC, if that session's path has been silent for 100 ms. If it is authentic and the newest,
the owner tells the standby, which ignores that member's complaints. Media still waits for the check. Following the packet at once
would be simpler, and would shorten the gap, but would send to an address that has given no consent (RFC 7675).

My first version ignored complaints for one second more. With a client cut down to a browser's means, 28 of 200 rooms still moved, in 800
changes of address: TCP delivered complaints up to 4.3 s after the client had stopped making them. Ten seconds would have hidden
that, and also a real fault in those ten. So a complaint now carries the id of the last pong, which dates it. Then none moved.

| `bench address-changes` (7fcdc22) | rooms moved | late frames of those who roam |
| --- | --- | --- |
| before | 110 | 13.7% |
| old client, first version of the relay | 16 | 14.8% |
| new client | 0 | 4.7% |

Real Chromium on `mobile15`, with its NAT forgetting it: it complained, was ignored, and got its picture back, five times in five.

A browser on a link that loses all UDP and no TCP can still move its room, once a minute at most.

## The 219

They were the people of one load machine that stalled. Their packets stopped reaching the owners, the owners said so, and pings
over TCP got through: the same unfairness, and the demand for replies over UDP meets it. I could not replay that stall, so this is
inferred. [forty-relays.md](forty-relays.md) has the count in later runs.

## Evening out in the middle of a fault

A relay is emptiest just as a fault takes its rooms, and a large difference was evened at once. Generated rounds showed it four times: a relay that had just been cut from its clients, its peers or the store took a sound relay's room, and its lesson was silent for up to 6 s.
A wait for each cause did not close that. Now any difference must last 5 s, and the relay must have been that room's standby for as long.
