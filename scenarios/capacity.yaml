# One relay at its peak load plus slack for a dead neighbour: 4,500 outgoing video streams.
name: capacity
seed: 8
duration: 30s
rooms:
  - {name: pairs, count: 700, join_over: 5s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: busy_pairs, count: 200, join_over: 5s, people: [{count: 1, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: mobile_pairs, count: 60, join_over: 5s, people: [{count: 1, link: clean}, {count: 1, link: mobile15}]}
  - {name: fours, count: 75, join_over: 5s, people: [{count: 1, link: clean}, {count: 2, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: eights, count: 30, join_over: 5s, people: [{count: 1, link: clean}, {count: 5, link: wifi2}, {count: 2, link: wifi8}]}
expect:
  pairs.late_frames: {max: 0.0005}
  busy_pairs.late_frames: {max: 0.002}
  mobile_pairs.late_frames: {max: 0.04}
  eights.late_frames: {max: 0.003}
  total.video_kbps: {min: 1450}
  total.failed_joins: {max: 0}
  relay.rss_mb: {max: 700}
