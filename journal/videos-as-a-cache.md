# A link's video is a cache

Testers, who were models, got links that were `ready` and [broken](bugs/ready-link-does-not-play.md), [cut](bugs/link-keeps-a-cut-video.md) or [blank](bugs/killed-decoder-blanks-a-link.md). Each time a stored video was trusted for being there.

Now **a video is named by all that it is made of, and is served only if it is whole.** Its folder is `0-STATE-INPUTS`.

- `STATE` is a hash of the lesson's sessions that are not wholly void, and of the noted jobs that void each. It takes two small listings.
- `INPUTS` is a hash of every file's name and size, the member, and the number of the recipe. Raising that number retires all earlier videos, as the fix of [a classmate in a link](bugs/classmate-shown-at-a-fault.md) needed.

## Choices

These were reasoned, and only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Which videos does a job remove? | Each whose `STATE` is not its lesson's present one. | Comparing the job's number with one in the name fails when jobs come out of order: a video that was made after job 6 would be spared by job 5. "Only lessons in which it voids a folder" fails on a retry, when those folders have gone and the video has not. |
| Must each request list 7,200 files? | A player's ranges reuse `INPUTS` for a minute, under the same `STATE`. | Reusing the whole name would outlast an erasure. |
| How is a missing piece found? | The video's folder is listed at each request. That is one page. | Checking once before the index is written misses any later loss. |
| Who refuses a link after 10,000 later jobs? | The recorder, by the archive's notes. | Keeping 30 days of jobs has no bound. |

The removal of a lesson's videos when late files come was to be deleted, since their names no longer match. It stays, because it frees up to a gigabyte before the lesson expires.

A video that is superseded in another way stays until its lesson is erased or expires. During an upgrade each release makes its own, and 0.7 removes the newer ones at any erasure of the room.
