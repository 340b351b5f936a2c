# The storm, on one relay that other lessons fill to 4,500 streams.
name: capacity-storm
seed: 3
duration: 15s
shared:
  campus: {down: 1.25x, up: 2x, queue: 100ms}
rooms:
  - {name: behind, count: 600, join_over: 3s, people: [{count: 1, link: clean}, {count: 1, link: wifi2, via: campus}]}
  - {name: bystanders, count: 50, join_over: 3s, people: [{count: 2, link: wifi2}]}
  - {name: pairs, count: 498, join_over: 5s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: busy_pairs, count: 142, join_over: 5s, people: [{count: 1, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: mobile_pairs, count: 43, join_over: 5s, people: [{count: 1, link: clean}, {count: 1, link: mobile15}]}
  - {name: fours, count: 53, join_over: 5s, people: [{count: 1, link: clean}, {count: 2, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: eights, count: 21, join_over: 5s, people: [{count: 1, link: clean}, {count: 5, link: wifi2}, {count: 2, link: wifi8}]}
events:
  - {at: 5s, outage: campus, for: 300ms}
expect:
  campus.peak_load: {max: 1.2}
  campus.queue_drops: {max: 0.001}
  campus.up_queue_drops: {max: 0.005}
  campus.rate_floor: {min: 0.9}
  campus.recovery_ms: {max: 1100}
  behind.late_tutor_frames: {max: 0.02}
  bystanders.late_frames: {max: 0.0005}
  relay.rooms_moved: {max: 0}
