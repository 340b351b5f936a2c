# The turn of the hour. The rooms of `peak` end at the pace at which they began, while as many start, and the
# people of each new one arrive over 6 s, so that they share no write. Run it with webhooks on, and the faults of `peak`.
name: peak-turnover
seed: 9
duration: 150s
relays: 40
media: {video: 8kbps, fps: 5, audio: 2kbps, audio_packets: 5}
links:
  clean: {down: 3Mbps}
  wifi2: {down: 3Mbps}
  wifi8: {down: 3Mbps}
rooms:
  - {name: last_pairs, count: 20000, join_over: 37s, stay: 112s, people: [{count: 2, link: clean}]}
  - {name: last_wifi_pairs, count: 3400, join_over: 37s, stay: 112s, people: [{count: 1, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: last_audited, count: 600, join_over: 37s, stay: 112s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: last_threes, count: 2600, join_over: 37s, stay: 112s, people: [{count: 3, link: clean}]}
  - {name: last_fours, count: 2000, join_over: 37s, stay: 112s, people: [{count: 4, link: clean}]}
  - {name: last_sixes, count: 500, join_over: 37s, stay: 112s, people: [{count: 6, link: clean}]}
  - {name: last_eights, count: 900, join_over: 37s, stay: 112s, people: [{count: 8, link: clean}]}
  - {name: pairs, count: 20000, start: 65s, join_over: 37s, arrive_over: 6s, people: [{count: 2, link: clean}]}
  - {name: wifi_pairs, count: 3400, start: 65s, join_over: 37s, arrive_over: 6s, people: [{count: 1, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: audited, count: 600, start: 65s, join_over: 37s, arrive_over: 6s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: threes, count: 2600, start: 65s, join_over: 37s, arrive_over: 6s, people: [{count: 3, link: clean}]}
  - {name: fours, count: 2000, start: 65s, join_over: 37s, arrive_over: 6s, people: [{count: 4, link: clean}]}
  - {name: sixes, count: 500, start: 65s, join_over: 37s, arrive_over: 6s, people: [{count: 6, link: clean}]}
  - {name: eights, count: 900, start: 65s, join_over: 37s, arrive_over: 6s, people: [{count: 8, link: clean}]}
expect:
  total.failed_joins: {max: 0}
  total.resume_max_ms: {max: 3000}
  pairs.join_p99_ms: {max: 1000}
  eights.join_p99_ms: {max: 1000}
