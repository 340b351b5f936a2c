# One wish for each device

## The problem

Model testers found twelve ways in which a device was on when its user thought it off, or the reverse. Half had one cause: the wish was kept in three places.
The SDK's `Device` had it. React's hook guessed it from changes of `sending`, which a device that is still starting does not have. The classroom kept a flag and a count of calls, and saved the flag with no date.

## The design

`Device` holds the wish, its date and its source, and its `EffectStage` holds the effect. `LocalDevices.tracks` derives what is sent from those and the permissions. A lock, a failure and an unplugged device all change the wish to off. The end of a stay leaves it as it is.

A wish can be *deferred*: recorded with its date, and acted on later unless a call or a lock comes first. That one state serves three needs:

- React's next stay takes the last stay's wishes, and acts on them once it has been rendered.
- A change of the `camera` option is recorded even while the lesson has ended.
- The classroom restores what a tab had saved, while it waits to learn whether its member only watches.

The date travels with the wish. So a lock that came and went since the last press keeps the device off, in a new stay and in a new page, by the rule that a lobby already had.
React and the classroom reach the record through a symbol, so the SDK's documented interface has not grown.

## Options

| Option | Why not |
| --- | --- |
| Have the hook remember `wentOn` beside `wentOff`. | It mends two scripts. A device that is starting still has no event. |
| Have `inherit` switch devices on. | The released one switches nothing on. A device could also open before the page's React effect had set its blur. |
| Always keep the page's microphone track in the next stay. | If it was made from the SDK's microphone, it is live and silent, and the student is shown as heard. |
| Keep a source off until its effect has a frame. | It leaves the same repeat in Firefox for a page's own undrawn canvas. The sender is where all changes of track meet. |
| Refuse a share while its member waits, in the SDK. | The manual lets a page share before it joins. The classroom disables its button. |
| Have the relay block a screen's sound at a lock of the microphone. | The Go client's manual and the relay's tests promise the screen's permission alone. So at first only the SDK dropped the sound. [The relay now does too](bugs/relay-passes-a-muted-members-screen-sound.md). |
| Start every new browser muted if its member was ever locked. | Locks outlast lessons, so a child would start muted on each new device. It was [chosen later](bugs/new-browser-undoes-a-lifted-mute.md), since that costs one press on each. |

These were weighed by reading, and only the chosen design was built.

## The seeded test

`web/test/wishes.test.js` draws 60 steps for each seed through React's hooks in strict mode, with played devices and a played cluster. Its model knows nothing of counts and dates: a lock ends the wish when it happens, heard or not.
The old code fails at seed 1, on the order of releases. Without that check it fails 10 of the first 16 seeds. The new code passes 3,000.

One wrong guess: dropping a screen's sound whenever the microphone *is* locked looked enough. Seed 133 had a lock end while the picker was open, and the sound went on. The rule is now "locked at any time since the share was asked for".

Real browsers play only fixed cases, in `web/test/switches.test.js`, and none of the drawn sequences.
