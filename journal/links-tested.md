# A model tested traces, the uplink's cap and stale sound

It did not write them. It tested cc80dcf1's rules against f80b0d0b, on seeds and traces that their builder had not used.
The browsers had four cores of a busy machine, and encoded 7 to 27 frames a second in pairs. So their figures for the picture are poor guides, and each is of one run.

## What ran

| | Cases |
| --- | --- |
| `sim`, old and new | 23 steady links, and 16 more, most with events, for the SDK, a plain client and slides, and 12 shared links. No promise that `sim` checks was broken. |
| Eight other minutes of LTE and 3G in `sim` | Late frames fell from 5.0 to 4.7% behind the deep buffer, and from 4.9 to 4.5% with loss. The rate fell by 2%. Frozen time went from 3.9 to 4.4%, and from 7.8 to 6.7%. "Old" is 7487771e, the first build with traces. |
| Trace files | 23 ways to save one, and 13 odd ones. Each was read alike or refused with its cause, but for the third find. |
| Browsers | 16 lessons. Firefox on one of those minutes had 4.4% shown late and 2.6% concealed, against 6.3 and 0.9. `school8` concealed under 0.3%, and `takeover` 1.1%. One dip, measured for 25 s, left 4 to 7% late. |
| Cell `d` | No verdict: on four cores both builds froze throughout. In `sim`, such a class gets the same packets from both, and none late. |

## Finds

**1. On lossy TURN, withholding lost a fifth of a student's words.** TCP turns each loss into a stall, and in `school15` about half of all half seconds had one of over 300 ms. Concealed %; mouth to ear at p95, ms; frames shown late %:

| Build and seed | The student's view | The tutor's view |
| --- | --- | --- |
| f80b0d0b, 41 | 4.2; 775; 16 | 5.5; 1,280; 85 |
| Withheld, 41 | 8.9; 525; 12 | 19.2; 520; 60 |
| Withheld, 41 again | 7.9; 620; 36 | 23.8; 590; 31 |
| Withheld, 42 | 1.7; 615; 14 | 18.2; 575; 38 |
| **Not withheld on TURN,** 42 | 0.9; 1,055; 100 | 6.5; 2,550; 58 |

The relay now says whose link is through TURN, and the SDK withholds nothing from or to them. That is f80b0d0b's behaviour, with its delay: the words are bought with lateness, and a dip on TURN is remembered for a minute again.

I first tried to do without the relay's word, in the outline of Chromium's buffer, on arrivals from those runs and from the twelve traces. Concealed %; late %:

| Rule | Traces, deep | TURN, the tutor's view | TURN, the student's |
| --- | --- | --- | --- |
| Nothing withheld | 2.7; 44 | 6.6; 88 | 6.0; 66 |
| Withheld | 7.7; 4.6 | 16.8; 0 | 11.0; 4.6 |
| Not after 6 late spells in 20 s | 7.2; 10.1 | 11.2; 43 | 11.0; 4.6 |
| Not after 8 | 7.3; 10.1 | 13.0; 31 | 11.0; 4.6 |

A listener cannot tell the two kinds of link apart. Nor is there a middle way: a limit of 400 ms on TURN still concealed 12.4% of the tutor's view, and 74% was late.
A limit that rises to the recent spells' own waits saved at most 1.3 points of concealment on the traces, and made 10 to 23% late. So the target of 6% concealed is still missed.

**2. [A radio's fade was taken for a full uplink](overload.md#the-rule-that-it-replaced).** On real processes in `bench`, ten lessons had 1,185 kbit/s in f80b0d0b, 725 before the fix and 1,197 after. Some of it stays open. One run in Chromium, with 50% loss for 4 s, did not show it.

**3. Two times of a trace that were 1e-320 ms apart made `sim` panic.** They are refused now.

## The edited tests

None in the media core, the links or the scenarios became weaker. The estimator's only follow its new signatures, and the open bugs' gained ceilings.

## Leads

- Slides on an uplink of 0.6 to 1 Mbit/s with a buffer of a second: `sim` withholds 8 to 12% of the speaker's sound, presumably behind each page.
- A link that stalls for 500 ms every 4 s loses 5% of its sound for as long as that lasts.
- A route that grows by 330 ms with 40 ms of jitter costs 2.2 s of sound, and keeps the camera small for 9 s.
- 25 students on 8 Mbit/s with a buffer of 30 ms had 11 to 33% of frames late, by seed and length of run.
- `standin/sound_buffer.go` and `stale.js` still share no test.
- The sound's 5 s after a dip, and the student's own picture on hard traces, were not worked on.
