# A model tested assistants and the gateway

The tester was a model that had not written the code. It used `brightrelay dev`, Python's `websockets` and Chromium, on four cores of a busy machine.

## Tried

About 40 cases: the manual's example with a browser that speaks, six ways to stream speech, a room of 14, observers' messages, 15,000 messages at once, ended and deleted rooms,
four failovers with expired tokens, and a gateway before relays of 0.6. The settings of the Kubernetes files ran as processes: relays on 443 with and without zones, and the recorder and gateway as user 65532.

## Found and fixed

| Find | Cause and fix |
| --- | --- |
| A synthesizer that streams faster than speech lost 16 to 21 of 150 frames after a stall of 0.6 s. A pause of 2 s lasted 0.5 s. | It starts like a live stream. Sound is now dropped only from a stream of which a second has come no faster than real time. The echo stayed at 86 ms, and 338 and 356 on `mobile15`. |
| A live stream that was once far behind stayed 320 ms late. Seen only in virtual time. | It caught up to just above the lead that makes it live. |
| A message could not name the 13 others of a full room. In the model of messages, the thirteenth silently missed a confirmed message after a cold move. | The bound of 12 was the old size of a room. A test ties the two. |
| The example never answered one who muted right after a question. By its code, it also mixed a tab's sound into their speech. | It follows the roster, and takes only microphones. |
| An observer's chat looked delivered with no tutor there, and a tutor could not tell that students had not seen it. | Both lines say so. |

A flag by which a program calls itself live would need no guess. It was not built, since an echo that leaves it out would keep every stall's delay.

## The tests

Of 17 faults put into the code, 13 were caught. Three more are now: a place that is never freed, no pings, and silence that waits for the next packet.
The last, a watcher's stay that begins with the wrong role, seems to be put right by `Track`.

`TestAProgramResumesWithinThreeSeconds` had failed at 3.2 and 3.4 s, and was changed to allow gaps of 750 ms. In 54 resumes with random seeds, sound was back in 0.33 to 0.63 s.
Gaps of up to 514 ms came as late as 8 s after the fault, so they are the link's, and the failover was not at fault. But a lasting stutter would have passed, so the test now counts the fourth second's frames.

The audit's assistant took a student's place, so cameras were locked and freed half as often. It is now a fourth member.

## A room with no assistant

`bench` with 174 rooms for 12 s on a quiet AMD EPYC, three runs each in turn. The later commit has that hour's other work too.

| | The relay's cores | MB on loopback |
| --- | --- | --- |
| eed31300 | 1.14, 1.06, 1.09 | 3,742, 3,749, 3,743 |
| 1d1e045e | 1.14, 1.04, 1.09 | 3,761, 3,777, 3,745 |

With 21 rooms on the busy machine, the role's commit and that of the copies each gave 0.15 to 0.17 cores and 293 to 297 MB, as their parents did.
At d7cdec82, two runs of three had 2.5% more bytes and packets, for no known reason. `bench` turns the Go client's copies off. With them, a clean path has one more byte in each packet of sound.

## Leads not followed

- A change between observer and assistant seems to relabel the whole stay, and so its `seconds`.
- Samples that begin with the four bytes of `RIFF`, `OggS` or `fLaC` end the socket. Loud sound can do so by chance.
- A synthesizer that keeps real time for a second, stalls and then hurries cannot be told from a live stream.
- The Go client's copies beside a plain client that lacks RED, an assistant in an export, and programs a core.
