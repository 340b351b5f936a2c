# Pictures that must not be shown

**Problem.** Three tests in real browsers, each of which read the pixels of a viewer's element, found a picture that was no longer to be seen.

| What happened | What the viewer saw |
| --- | --- |
| One student was removed, and the next was added. | In Firefox, the newcomer's tile showed the removed student until the newcomer's first frame. With the camera off, that was for good. |
| A tutor whose camera was off stopped sharing. | The screen stayed in `person.video`. |
| A screen track that the page had supplied ended. | The screen stayed, and the camera did not return. |

The first has two causes that meet. The relay gives a freed m-line to the next person, and Firefox keeps a receiver's last frame
and shows it in any element that is given the track. So a new element and a new `MediaStream` do not help. The same would show the end of one share
at the start of the next. The second came from the rule that a picture stays until the next one comes, which is right for a failover and wrong when no next one is due.
The third was a listener for `ended` that only the SDK's own tracks had. A track that the page stops fires no event at all, so the SDK also looks at each tick.

**The rule.** An element holds a source only while the roster says that it is sent. A receiver is marked while its source is off, and
when its m-line passes to another track. A marked receiver is attached only after it has delivered a new frame.

| Option | Result |
| --- | --- |
| Never use a video m-line again | Not built. Offers would grow with every reconnect, and it does nothing for a second share on the same m-line. |
| Reject the m-line and recycle it under a new mid, as JSEP allows | Not built. It gives a new receiver, but a mid is its place in this protocol, and released clients rely on that. It too leaves the second share. |
| Wait for a new frame in every browser | Chromium keeps no frame for an element that comes late, so the only frame of a still screen would be lost. |
| Wait for a new frame, except in Chromium | Chosen. Firefox loses nothing by waiting, since it keeps that frame. An unknown browser waits, which can cost time but shows nothing wrong. |

The wait costs one or two ticks of 100 ms, and only for a receiver that has been used before or was off. A failover has new receivers, so it pays nothing.

**Choosing a device.** An id used to mean "switch to this device and send it", so a muted student who picked another microphone went live.
It now only chooses. The exception is a page's first call before it joins, which programs use to start with a saved device, and which nobody can yet hear.
