# A storm of repairs: 600 subscribers, spread over three relays, share a link that runs at 80%
# and goes dark for 300 ms. Peers then offer it 2.6 to 3.6 times its capacity, and the best leaves 16%
# of the next 5.3 s of frames late, which would be 5.7% of this run.
name: storm
seed: 3
duration: 15s
relays: 3
shared:
  campus: {down: 1.25x, up: 2x, queue: 100ms}
rooms:
  - {name: behind, count: 600, join_over: 3s, people: [{count: 1, link: clean}, {count: 1, link: wifi2, via: campus}]}
  - {name: bystanders, count: 50, join_over: 3s, people: [{count: 2, link: wifi2}]}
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
