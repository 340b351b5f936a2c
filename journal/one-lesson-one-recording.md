# A recording is one lesson

## The problem

A recording was whatever a room had recorded with no pause of ten minutes. Model testers found three results of that:

- A tutor taught Ann and then Ben. Ben's export showed all 6 s of Ann's lesson. If the tutor stayed between them it was one lesson, so no rule about lessons could have helped.
- Each camera that ever came had a tile. With 24 students in turn, the picture was 3200 by 1800, and 51 s took 75 s of CPU.
- Finding the latest recording read every file of the room: 206 MB with 40 recorded hours, and 367 MB with 80.

## What was chosen

**A session's name has its lesson.** So one listing of the room's folders finds any lesson, and only that one's files are read. An index file for each lesson would have made `list` of a whole room quick too, but it could disagree with the files, which the manifest never does.
Each take of version 0.6 counts as a lesson, since nothing in it says which belong together. Splitting a lesson shows nobody another child, and joining two can.

**`--member` cuts by the recorder's notes,** which now have each person's role. A role counts at its time, so a student who is made a tutor shows only from then on. Earlier notes have no roles. Guessing the tutor, say as whoever stayed longest, could pick a child, so `--tutor` must name them.
The time between a member's visits is cut out, since the tutor may then be talking to another child.

**A recorder can stay from one lesson into the next,** and hears of the new take only from a claim. Its old folder may then have the next child's first moments. Whoever first shows there after the next lesson has begun is left out.

**A recorder's token names the lesson of its folder, and a relay lets it into no other.** A claim needs no store, so an owner that had been cut off offered a lesson that had ended at its heir. The token was good for the room, so the recorder joined the next lesson, replaced the right recorder, and stored 0.2 s of the next child under the first lesson's ID. A model tester saw that once, and 40 aimed runs did not repeat it.
The relay used to take a recorder's lesson to be the one in which it joined. Now the store's record is compared with the token at each join, before anyone is replaced, and the owner's at each change, a takeover included. A recorder that dials again in a later lesson is refused by the same rule.
Asking the store at each claim would leave the time between the claim and the join, and a check in the recorder would come after the replacement. A lesson keeps its ID through a failover, so its own recorder is never refused.
A node of 0.6 neither writes nor reads the lesson in a token. A claim or a join there goes as before.

**The picture is 1600 by 900, with cells by the most cameras at once.** Cameras take cells as intervals take colours, and microphones share the mixer's inputs in the same way.
Laying out anew at each join would use the picture better, but each decoder scales to its cell, and would have to begin again from a keyframe that may be a minute old.
1280 by 720 is cheaper, but leaves a shared screen less than the 1280 by 720 that it had.

## Numbers

All are from four cores of a shared AMD EPYC. The rooms are made up, with real names and empty files, in a memory file system.

| `recordings list ROOM --last`, five runs | With no earlier lesson | With 1,000 |
| --- | --- | --- |
| A lesson of 10 s | 53 to 76 ms, 36 MB | 49 to 74 ms, 37 MB |
| An hour of two people | 177 to 209 ms, 43 MB | 180 to 204 ms, 44 MB |

| `BenchmarkLatestLesson`, 50 minutes of two people, three runs | With no earlier lesson | With 1,000 |
| --- | --- | --- |
| Reading it, and the bytes allocated | 94 to 98 ms, 20.7 MB | 102 to 104 ms, 21.9 MB |
| Exporting its first 10 s too | 1.8 to 2.2 s, 255 MB | 1.6 to 2.4 s, 256 MB |

`list` of a whole room still reads every lesson, one at a time.

The first version spent 14 ms and 14 MB on the 1,000 names, because `archive.Escape` built its table at each call. That is now 5 ms and 1.2 MB.
The first benchmark's lesson never flushed, and so had about 90 files. Against so few, those 5 ms are a factor of four.

**The fixed size costs time.** `BenchmarkExport`, of two cameras for five minutes, took 109 s where it had taken 60 s, in one run each. The picture has three times the pixels of the 1280 by 360 that a pair had. For 24 students in turn, 50 s took 49 s of CPU where it had taken 75 s.
