# What the operator is shown

Two figures looked right in every test, and were wrong in use. Both were found by reading the code that makes a figure
beside the code that shows it.

## A long lesson's history

The relay keeps 90 samples a person, and merges old ones into longer ones. The operator's page took any two samples more
than 5 s apart for an absence. Each side had its own test, and the browser test looked at a lesson a few seconds old.

A seven-minute lesson under `dev --link wifi8`, in Chromium, with nobody ever away, listed 51 and 50 incidents for its two
people. Of the twelve on show, ten were "Not connected". The repair chart also plotted each sample's count, so resends seemed to fall to a
third in the last minute, where samples are short.

| Option | Verdict |
| --- | --- |
| Guess in the page: a gap far longer than its neighbours is an absence | Not built. Merged spans differ by a factor of two, so short absences would vanish and the guess would depend on the merge rule. |
| Each sample says how long the person was away | Not built. It gives no length for the first sample, which the chart needs. |
| Each sample says how long it covers (`duration_ms`) | Kept. An absence is what is left of the gap, a rate is a count over it, and `merge` weighs its means by it. |

The same lesson played again listed 2 incidents and none, both freezes that ended in a keyframe.

A merged sample keeps the worst of each level, so its cause can be misnamed: an empty bucket and a refusal may be a minute apart.
That is left as it is.

## How full the cluster is

The example alert compared streams carried with `capacity`, at 85%. But rooms are refused by streams *reserved*, against
`capacity` less the slack: 67% of it with three relays, and 83% with six. So the alert could not fire before the refusals in
such clusters, and rooms made ahead of their lessons counted for nothing in it. This was worked out, not run.

Relays now report both numbers that placement uses, and the alert is their ratio. A test fails if the manual or an alert
names a metric that a node does not serve. It cannot tell whether the metric is the right one.
