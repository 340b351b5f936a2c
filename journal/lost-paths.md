# Three faults that left a connected student without video

Each was found in a real Chromium, and none showed as an error.

## A phone leaves Wi-Fi

A PeerConnection gathers its addresses once, so it is dead when they go. The SDK waited out its 4 s of silence, which exists so that a takeover can come first, and sound and picture were gone for 4.4 s.
The statistics gave no earlier sign: ICE stayed `connected`, and no send was counted as discarded. The browser fired `online` at once.

| Option | Why not |
| --- | --- |
| A shorter silence for everyone | It would give up the owner's connection, and every socket, just when a takeover needs them. |
| Dial the owner after a second, and start over if it answers | An owner that is cut off on UDP alone answers too, with the same harm. Not built. |
| Start over at each `online` | A Wi-Fi that returns with the same address would cost a reconnect. |
| **Start over if half a second of silence follows `online`, or a new `navigator.connection.type`** | Chosen. The gap is now 1.6 s. |

A browser that reports neither still waits 4 s, and so does the Go client.

## A path that drops large packets

Behind a tunnel that dropped IP packets of over 1,200 bytes, checks and audio passed, and video ran at 17 to 19 frames a second for good.
Our first guess was to go by loss. But only large packets are lost, and a viewer of the small encoding gets hardly any: its measured loss was 0 downstream, and fell under 5% upstream.
So the owner asks directly. It sends each client one ICE check that is filled to 1,224 bytes, beside a plain one, and more only if the large one gets no reply.
Twelve small replies and no large one, over at least four rounds of 2 s, are reported as `narrow_path`. The SDK then uses TURN alone, and goes back to UDP for good if that finds no path.
This tests the way to the client only, since a browser's replies are small. Tunnels are usually as narrow both ways.

## A camera that is turned

Chromium encodes no frame that is marked as rotated unless `urn:3gpp:video-orientation` is negotiated, so the picture froze.
Offering that extension is one line. But Firefox 153 does not offer it, and the relay rewrites nothing, so Firefox would then see on its side any phone that now turns its own frames.
The SDK therefore looks at one frame in 400 ms, and from the first that is marked it draws such frames upright. A camera that is never turned is sent as it is.
