# The promise checker

It has to judge a million packets a second, exactly, and must not share the relay's mistakes.

## What it is fed

The first design took three taps: what the publisher sent, what reached the relay, and what left it. The first
turned out to add nothing. A packet that never arrived cannot be forwarded, so the arrivals are the stricter
list, and they also carry the time that age runs from. Two taps halve the hashing on the uplink.

It has its own RTP parser of some thirty lines. Using `internal/dataplane/wire` would have let one bug in "append the
element" and "remove the element" cancel out.

It keeps a 64-bit fingerprint of each packet for ten seconds, not the bytes: 32 bytes a packet where the
bytes would be 1,200. A test flips each bit of an original and of an RTX packet in turn.

A publisher's resend carries a new send time, so one number can rightly arrive with different bytes. Any version
that arrived passes, but a subscriber who gets two does not. The checker cannot demand the *first* version,
because it cannot see whether the relay's kernel dropped that one.

## Every window, in constant memory

The budget holds over all windows, which is quadratic if taken literally. Of the windows that end now, only
the one with the highest debt can be the first to fail, so one number for each person is enough. A test compares
this with trying every window, on 300 random runs of which a good share fail.

A change of budget was the hard part. Starting the sum afresh at each change would give every change a free
burst. So the worst window from before the change is carried along, with the larger of the two bursts, until a
window that starts after the change is worse. Between a request and its acknowledgement either budget may
apply, and the checker allows the looser.

## A further copy is a resend, also on a new connection

The account and the record of what was sent belong to the person, not to a connection. The lenient reading, a
fresh record for each connection, was considered because a new connection knows nothing of the old. The strict
one paid off within minutes: in random scenarios with reconnects, the relay "first-sent" the newest audio and a
recent keyframe that the old connection had already carried, from an empty bucket and sometimes past the age
limit. The relay now starts a subscriber only at packets that arrived after they joined.
