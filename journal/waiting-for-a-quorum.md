# Waiting for a quorum

## The retry storm

220 people who waited to join a cluster without a quorum cost about 3 cores, a third of it in the store. Each call asked each refusing member again every 25 ms, for 2.5 s.

That pace is what gets a takeover through an election quickly, so it must stay. I weighed letting only one call repeat itself from the first refusal on. Then every takeover in an election would wait for another call's
answer first, which is 0.45 s on failing disks. So the breaker opens only after 2.5 s without any answer. From then on one probe asks, and all calls wait for its answer.
The probe is a read of its own, and not one of the waiting calls, since a slow listing in that role would keep the breaker open by itself.

With the probe at 25 ms, 1,000 waiting people cost the relays 1.2 cores, for 1,650 dials a second, and the store nothing. But twelve nodes with nobody waiting still spent 0.9 cores on probes, so those are now 100 ms apart, and cost 0.4.
The last of the 220 was in 1.1 s after the links were mended in the first run, and 3.4 s in the second. Before the breaker a herd took 4.0 s. I have not separated the store's own return from those times.

## The herd

When the store returned, 2 of 170 people were refused for good with 32 streams free, and one room was first joined at epoch 346. The outside test passed by luck as often as it failed, so I put the herd in the simulator:
12 relays, and pairs for 97% of their limit. There were three causes.

1. A client dials several nodes, and each booked the room on itself for 3 s, also if its write lost. A node now drops its booking as soon as it reads another owner, and a refusal that rests on bookings alone is not final.
2. With that mended, up to 266 of 4,656 people were still refused, in five seeds of six. **This was not in the report's guess:** for a few hundred milliseconds after the return, most peers' heartbeats still say that they lack the store.
   They were no candidates, so the few that were filled up. No refusal is final for 3 s after an outage now.
3. Each node kept its own refusals, so one member could be refused while another got in and sat alone. The refusal is now a field of the room, and the store's compare-and-swap orders it against any admission.
   That costs one write for each refused lesson in 15 s. It also replaces the second read that guarded a refusal against a pause.

On nine real nodes, 170 people with 19 streams to spare then all got in (one run). That needs `capacity` 70, where the outside test had 50: with the slack for a zone, 98 of them do not fit there, and were refused as whole lessons.
