# Lessons' messages

**Problem.** A tutoring application needs a chat and a whiteboard. Those who stay must get each message once and in its sender's order, through a relay's death,
within 600 ms at p99 on `mobile15`, and at no cost to the sound.

## Who keeps a message

Only the last was built. The others were ruled out by reasoning.

| Option | Against |
| --- | --- |
| The owner copies each to its standbys, and then confirms it | A cold failover loses what was confirmed, and a whiteboard becomes traffic between nodes. |
| The relay only forwards, and each recipient confirms to the sender | The sender must know the audience and keep a stream for each, in two languages. It resends for the slowest recipient on its own uplink. |
| **The sender keeps it until the outcome, and the relay until all recipients have confirmed** | The relay holds up to 2 MiB for a sender, and a promise takes two round trips. |

The relay's state is soft. After a move the senders post again, and recipients drop repeats by one number for each sending client. Nothing is made or sent until a room's first message.

- **Who is waited for** is anyone heard in the last 20 s who has not said `leave`, and after a takeover anyone whom the record has as present in the 30 s before. Absence counts only while
  somebody else is heard. Otherwise the first to return from a relay's pause would have messages confirmed that nobody got. For a sender who follows late, it counts [from their own arrival](bugs/two-left-behind-lose-messages.md).
- **A crashed tab makes 20 s of promises reject,** with its member's id. Resolving them would be quieter, but the relay cannot tell a crash from an outage of 21 s.
- **The wait was first attendance's 15 s.** But a page takes up to 2.5 s to connect again, so in a model's test an outage of 14 s cost a Chromium tab all of its 887 messages.
- **A refusal can be lost in a failover.** Say message 8 missed Bob, who then gets 9. The sender posts 8 again, Bob confirms it as a repeat, and the promise resolves wrongly.
  So Bob gets nothing more from that sender until it has confirmed the refusal. The random test fails without this rule.
  At first the hold began with the outcome, and a model that tested it found the gap: while 8 still waited for Carol, Bob got 9. It now begins with the miss, so Bob's 9 can wait for Carol.
- **A removal takes back what the channel would still repeat.** Withdrawing fragments would let the tail of a message, which its author chose, pass for a header with another `from`.
  So the first fragment becomes a zero and the others empty, and a value that is too short is ignored.
- **Senders take turns by bytes** in each recipient's window of 32 KiB, so one who floods cannot hold up the tutor.
- **Observers do not send.** They publish nothing, and the complaint behind that role was that a parent could broadcast.
- **A client without DTLS 1.3 has no channel,** and would have been left out in silence. The same values travel on its WebSocket.

## Keeping them off the sound

`node test/measure-messages.js` in `web/` has two Chromium tabs, both on the link, both sending. Each cell is one run of 12 to 30 s on a shared machine.
It gives the concealed sound in percent, which is 0 on these links without messages, with 60 messages of 60 bytes a second and with 16 KiB every 4 s.

| Rules, each added to the last | Camera, 300 kbit/s up | No camera, 200 kbit/s up |
| --- | --- | --- |
| A quarter of the relay's estimate of the uplink | 15.7, 6.8 | |
| (The relay counts the channel in its limit for video: not kept) | 17.3, 1.9 | |
| Small values share a datagram, the page caps its camera, and (not kept) about 2 kB are in flight | 0.05, 0 | 20.3, 0.5 |
| A ceiling by the messages' own round trips | 0, 0.3 | 0, 5.3 |
| It rises more slowly, and datagrams gather for 20 ms in place of 30 | 0.08, 2.9 (300 down too) | 5.7, 0.1 |

With only the downlink at 300 kbit/s, the first row had 0.06%, so the relay's pacer was enough. We had wrongly thought that a share of the uplink was too. It failed in three ways:

1. Each message drew four datagrams, and each of the relay's drew a receipt of SCTP that no pace of ours sees. The page sent up to 500 kbit/s.
2. The camera did not yield, since the relay's limit has a floor of 150 kbit/s. That is why the second row gained nothing. Sharing and the cap were not measured apart.
3. An uplink with no video has no estimate at all. A small flight bounded large messages, but small ones filled it with their repeats.

In the last column, whichever load comes first pays once, while the ceiling finds the link and the listener's buffer grows. That is [still open](bugs/messages-on-thin-links.md).

## Delay on mobile15

Milliseconds from `send` to `message`, median and p99, over two lossy links. Two entries are two seeds.

| Rules | 60 of 60 bytes a second | 60 of 200 bytes | One of 16 KiB |
| --- | --- | --- | --- |
| The share alone | 111, 633 | | 540, 929 |
| Gathering for 30 ms, and the ceiling | 161, 590; 159, 589 | 1,942, 7,006; 765, 4,271 | 843, 5,012; 1,989, 5,831 |
| 20 ms, and no ceiling below a third of what the uplink carries | 140, 374; 139, 362 | 199, 788; 180, 730 | 653, 1,928; 620, 1,358 |
| **No ceiling below half of what it carries beside the sound** | 139, 941; 143, 459 | 186, 840; 174, 821 | 635, 1,765; 634, 1,254 |
| The same, with Firefox at one end | 136, 370 | 155, 640 | 656, 2,202 |
| The same, on two cores in place of four | 183, 644 | | 795, 3,045 |

The last rule gained nothing that these runs can show. A p99 of 3,000 messages is one stall of half a second, so it swings from run to run. The stall behind 941 was not traced.
Concealed sound was 0.2% without messages, and 0.1 to 1.1% with them.

The ceiling most likely took bursts of loss for a queue. Gathering for 30 ms stretched the lane's repeats from 40 ms to 60. It also first paused after any small datagram,
and so after the tail of each message of 1,000 bytes: sixty a second fell 11 s behind on a clean link, and now take 67 ms.

## What makes the tail

Three lessons logged each frame that a page sent or got, with the data channel's `bufferedAmount`, the pace and the page's own stalls. They had 18,000 messages of 60 bytes and 9,000 of 200, at 60 a second.
I had expected the ceiling, or the relay's allowance. But the downlink's estimate never fell under 2.6 Mbit/s, and the pace held no frame for over its 20 ms in any stall that I read.

| | Median, ms | p99, ms |
| --- | --- | --- |
| A model of the two links, with a copy every millisecond | 82 | 222 |
| With 20 ms of gathering, and a copy every 20 ms | 106 | 273 |
| With a copy every 40 ms, as the lanes send | 109 | 314 |
| Browsers, 60 bytes, six runs | 137 to 141 | 383 to 571 |
| Browsers, 200 bytes, three runs | 179 to 242 | 676 to 1,352 |

- **Long bursts of loss** make most of the p99 at 60 bytes. The worst messages left six to ten times, into a silence of 200 to 400 ms. Twice the repeats would gain about 40 ms.
- **The browser's SCTP holds frames back.** All 26 small messages that took over 600 ms were in the first 2 s of sending, and 25 of them met over 2 kB in `bufferedAmount`, which reached 12 kB.
  Most likely a lost last packet of the join lets SCTP's timer fire, which shrinks its window to a packet, and the window grows only with use. That was not read from Chromium itself. It would explain the 941.
- **At 200 bytes** that hold met 141 of the 264 messages over 900 ms. A frame of repeats also has room for only four, so each message left 2.1 times, against 3.7 at 60 bytes.

Nothing was changed. The relay could open the browser's window by confirming numbers that it has not seen, but a browser may end an association for one that it never sent.
More repeats would fill the same window sooner, and cost thin links their sound. Next to try: a few receipts after a page's last frame, so that no loss is the last, or a model of that window in the lane, so that repeats do not queue behind it.

## The audit

Its clients send two a second on their WebSockets, since stock pion has no channel. So it checks the relay's rules, and not the channel or our clients.
A relay that skips those who are not connected just then had 45 violations in a round that restarts every node, and none in a warm failover. One that ignores `waiting` had 22.

The first judge failed 2 of 19 rounds, in which a partition kept a lesson on two relays for 38 s. Each half had rightly counted the other as gone. It now excuses a pair who were 10 s apart in their epochs.
With that, those two seeds and ten others had no violation in 12,681 messages that were owed.
That excuse also passed a relay that confirms what it never delivered. So the first message that such a pair loses must now be reported to its sender.
It also ended too soon, at a device's first value from the new owner, 2.7 s before its media connected there (`--seed 512 --lessons 3 --script 'nodes 5 3; side R ffbb; cut R *; w 38'`). It now lasts 5 s longer.

## The check before a lesson

A prepared connection reaches only a running lesson, and a student checks the evening before. So `/v1/check` is a WebSocket of its own, with one read of the store and no session.
It reuses the path test, whose alert had first to be addressed to TURN's leg. It tests one node, and the two ends of its range of ports.
