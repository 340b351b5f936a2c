# The recorder learns who is being heard

## The problem

A member who shuts their laptop stays on the roster for up to 35 s. That gave two wrong answers.
A recorder that took over [named one who had just been erased](bugs/successor-names-an-erased-member.md). And if a child had both devices off, her video went on into the tutor's time with the next child.
Each had a patch that guessed: claims carried the jobs that a clock dated within the lesson, and an export looked for loss at the end of a track.

## The rule

The relay knows each member's last packet, so the recorder's roster has `unheard_ms`. It is set after 2.7 s of silence, and until a member's first packet since the recorder came.

- A session names nobody whom it has not heard, or seen without that mark. Its folder has the jobs that it knew before it joined, so a later packet outlasts them all. A job that it did not know voids the folder. No clock takes part, and claims carry no jobs.
- An export for a member leaves out the time since their last packet, if that was 3 s or ended their visit. It does so in mid-visit too, since the tutor may have turned to someone else.
- The mark can come too late if the member is removed, or the recorder dies, within those 3 s. So a visit's last 3 s are also cut where a student who came later is there, and none of the member's frames is.

## Options

| Design | Verdict |
| --- | --- |
| Leave unheard members off the recorder's roster | It would drop their first frames, and list a short outage as an absence. |
| Note each member's last packet at every flush | Exact, but a file of notes every 2 s in place of every 30. |
| Always cut a silent visit's last 3 s | It shortened a listener's video for nothing, which an existing test forbids. |
| Cut unheard time only while another child is there | A child who has not been told of the recording is not in the notes. |

The look for loss stays, for recordings that 0.6 made.

## Costs

A child whose link is down for over 3 s does not get the tutor's words of that time in her own video. The whole lesson's export has them. A recorded lesson has one more timer, of 250 ms.

## Evidence

A model ran three nodes, a recorder and Go clients once with each build. A child with both devices off was paused after 8.0 s, and the next came a second later. Her video had 17.5 s before, and 7.6 s after.
In another room such a child was erased, and the recorder killed. No file named them with either build, and their silent classmate was named. The two narrower cases were not staged on real processes: the rule has no input that they could spoil.
