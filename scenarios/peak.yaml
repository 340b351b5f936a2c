# The whole service at its peak: 30,000 rooms, 74,000 people and 153,000 video streams, joining at
# 2,000 people a second. It is for `bench --cluster` on many machines, against 40 relays. The media is
# thinned to ten packets a second a person, so this loads signalling, the store and failover, and
# not the packet path. Make the faults from outside: docs/performance.md lists the eight that we make,
# at 15, 40, 60, 85, 97, 110, 120 and 130 s.
name: peak
seed: 9
duration: 150s
relays: 40
media: {video: 8kbps, fps: 5, audio: 2kbps, audio_packets: 5}
links:
  clean: {down: 3Mbps}
  wifi2: {down: 3Mbps}
  wifi8: {down: 3Mbps}
rooms:
  - {name: pairs, count: 20000, join_over: 37s, people: [{count: 2, link: clean}]}
  - {name: wifi_pairs, count: 3400, join_over: 37s, people: [{count: 1, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: audited, count: 600, join_over: 37s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: threes, count: 2600, join_over: 37s, people: [{count: 3, link: clean}]}
  - {name: fours, count: 2000, join_over: 37s, people: [{count: 4, link: clean}]}
  - {name: sixes, count: 500, join_over: 37s, people: [{count: 6, link: clean}]}
  - {name: eights, count: 900, join_over: 37s, people: [{count: 8, link: clean}]}
events:
  - {at: 2s, set_budget: audited, to: {ratio: 0.3}, over: 3s}
  - {at: 8s, remove_member: fours, share: 0.01}
  - {at: 50s, set_budget: audited, to: {ratio: 0.4}, over: 3s}
  - {at: 78s, remove_member: eights, share: 0.01}
expect:
  total.failed_joins: {max: 0}
  total.resume_max_ms: {max: 3000}
  pairs.join_p99_ms: {max: 1000}
  threes.join_p99_ms: {max: 1000}
  fours.join_p99_ms: {max: 1000}
  sixes.join_p99_ms: {max: 1000}
  eights.join_p99_ms: {max: 1000}
  relay.change_p99_ms: {max: 100}
