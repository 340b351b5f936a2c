# With all cameras off, messages can stay slow

**Open.** A model found it in testing, in one run on two busy cores.

Four members without video each sent 20 messages a second on `clean`. The relay was killed 14 s into one member's outage, so all posted their last 14 s again.
The new relay's estimate of a Chromium tab's downlink was 202 kbit/s, and did not rise in the 9 s for which messages queued. They had about 70 kbit/s, as their share allows.
Most were repeats, so that tab's page got no new message for 8 s. None was lost.

The likely cause is that only video makes the relay look for more bandwidth. Messages take half of what sound leaves, and so never press on the estimate.
A backlog of messages should count as demand. That was not tried.

By the code, a new owner takes the estimate that it inherits for a limit. With only sound on the link, that grows by 0.4% a second, and binds messages for 30 s. So it should end by itself then, which was not run.
Demand alone would be no safe cure: the channel's datagrams draw no transport-wide feedback, so the estimator does not see what they take.
