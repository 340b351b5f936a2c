# The eight faults of `peak` on one machine of 32 cores: its 40 relays and its thinned media, with a twentieth of its rooms.
# Once the faults are over and the load is even again, no room may move. It takes six minutes:
#
#   taskset -c 22-31 brightrelay bench peak-faults --relay-cores 0-21 --relay-arg=--shards=1 --threads 8
name: peak-faults
seed: 9
duration: 280s
relays: 40
media: {video: 8kbps, fps: 5, audio: 2kbps, audio_packets: 5}
links:
  clean: {down: 3Mbps}
  wifi2: {down: 3Mbps}
  wifi8: {down: 3Mbps}
rooms:
  - {name: pairs, count: 1000, join_over: 37s, people: [{count: 2, link: clean}]}
  - {name: wifi_pairs, count: 170, join_over: 37s, people: [{count: 1, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: audited, count: 30, join_over: 37s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: threes, count: 130, join_over: 37s, people: [{count: 3, link: clean}]}
  - {name: fours, count: 100, join_over: 37s, people: [{count: 4, link: clean}]}
  - {name: sixes, count: 25, join_over: 37s, people: [{count: 6, link: clean}]}
  - {name: eights, count: 45, join_over: 37s, people: [{count: 8, link: clean}]}
events:
  - {at: 2s, set_budget: audited, to: {ratio: 0.3}, over: 3s}
  - {at: 8s, remove_member: fours, share: 0.01}
  - {at: 15s, kill: store-leader, restart_after: 5s}
  - {at: 40s, pause: store-leader, for: 5s}
  - {at: 50s, set_budget: audited, to: {ratio: 0.4}, over: 3s}
  - {at: 60s, cut_off: store-leader, for: 5s}
  - {at: 78s, remove_member: eights, share: 0.01}
  - {at: 85s, kill: busiest, restart_after: 5s}
  - {at: 97s, pause: busiest, for: 5s}
  - {at: 110s, cut_off: busiest, for: 5s}
  - {at: 120s, cut_off: busiest, from: clients, for: 5s}
  - {at: 130s, drain: busiest}
expect:
  # A relay that was cut from its clients takes rooms back after a minute.
  relay.unmoved_ms: {min: 45000}
  # Each fault moves a relay's rooms away, and evening out moves as many back: 600 in all. Twice that is still no storm.
  relay.rooms_moved: {min: 1, max: 1200}
  total.failed_joins: {max: 0}
  total.resume_max_ms: {max: 3000}
