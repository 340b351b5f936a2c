# Thresholds: TURN

These are the exact rules behind [the manual's page](../../docs/turn.md), with their reasons, as of cluster version 4. The code has the last word.

## Choosing a transport

The Go client's replies to large checks are large too, so they test its uplink. A browser's are small, and the SDK leaves such an uplink as starved.
UDP counts as starved if it loses a quarter of its packets, or holds the media under 300 kbit/s, or under 800 with 10% loss.
TCP does well if no ping is late, and a speed test carries both 1 Mbit/s and twice what UDP does.

On TURN, the SDK tests UDP every 4 s, and after two minutes every 15 s. If UDP was blocked, it returns at the first test that passes.
The other faults pass that test, so it then tries UDP again only while TURN stalls or is starved too, and after 30 s at the earliest.
Each failed return makes the next wait three times as long, up to 15 minutes.

The SDK keeps UDP that still delivers until a path test has passed through TURN.
It replaces a TURN connection that has been silent for 2 s while the WebSocket answers.
