# Links to videos

## The problem

A parent could get a recording only from an operator who ran `recordings export`. No API key may read the archive, and relays have neither ffmpeg nor the cores for it. So a recorder must make and serve the video, under a key of its own.

## What was chosen

No option but the chosen one was built, so these are arguments and not measurements.

| Question | Chosen | What lost, and why |
| --- | --- | --- |
| Where is the MP4? | In the archive, in pieces of 2 MiB | On the recorder's disk, it would be made again after each restart and at each recorder behind a balancer, and their ranges would differ. One file would not fit `Archive.Read`. A bucket's signed URL cannot die at an erasure. |
| Who checks a link? | A node, at each request | A recorder that checked the signature would need the key, its own clock, and a copy of the jobs. |
| How does a node learn the state? | It sends `HEAD` to the link | Recorders could report their videos to every relay. That is more state, and would not show that the public address works. |
| Who makes it? | Whichever recorder first leaves a claim in the archive, renewed in slots of 30 s | With no claim, each poll through a balancer starts another export. If two still make it, each writes its own pieces, and the first index wins. |

A video's folder is named by its lesson's sessions, its member and its last erasure. So nothing that was made before an erasure is found after it, and the job removes it. A recorder confirms a job only once it has stopped making a video of that room.

## A wrong first version

The first version made a video once the recorder's own spool had applied every job up to the link's. A new recorder's spool is empty, and starts at the last job without applying it. It could then have made a video of a half-erased lesson, under the new number.
Waiting for the archive's whole cursor would have let one job under Object Lock stop every new link. Now a link waits only for the jobs of its own lesson, and the recorder asks the node again between naming a video and ordering it.

## Costs

An export takes about a third of the lesson's length on four cores, and each member's is made apart. Each request costs four reads of the store and three listings of the archive.
`link-url` and `--link-listen` are off by default, since they need a public address.
