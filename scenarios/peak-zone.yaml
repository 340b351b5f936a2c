# The rooms of `peak`, with their rush inside the measured time, for 40 relays in three zones. Power off
# the zone of the store's leader at 30 s, when 40,000 people are in and 2,000 more come each second.
# The audited rooms begin earlier, so that they are changed before, during and after that.
name: peak-zone
seed: 9
duration: 90s
relays: 40
media: {video: 8kbps, fps: 5, audio: 2kbps, audio_packets: 5}
links:
  clean: {down: 3Mbps}
  wifi2: {down: 3Mbps}
  wifi8: {down: 3Mbps}
rooms:
  - {name: pairs, count: 20000, start: 10s, join_over: 36s, people: [{count: 2, link: clean}]}
  - {name: wifi_pairs, count: 3400, start: 10s, join_over: 36s, people: [{count: 1, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: audited, count: 600, join_over: 5s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: threes, count: 2600, start: 10s, join_over: 36s, people: [{count: 3, link: clean}]}
  - {name: fours, count: 2000, start: 10s, join_over: 36s, people: [{count: 4, link: clean}]}
  - {name: sixes, count: 500, start: 10s, join_over: 36s, people: [{count: 6, link: clean}]}
  - {name: eights, count: 900, start: 10s, join_over: 36s, people: [{count: 8, link: clean}]}
events:
  - {at: 27s, set_budget: audited, to: {ratio: 0.3}, over: 6s}
  - {at: 29500ms, remove_member: audited, share: 0.05}
expect:
  total.failed_joins: {max: 0}
  total.resume_max_ms: {max: 3000}
