# Repair at the product's default budget. `*_down` rooms lose on the subscriber's leg only.
# Best peer, late frames: wifi8 0.02% and 0.14 to 0.23% on both legs;
# mobile15 3.3% and 14.5%, resending for up to 2 s. Late audio on the subscriber's leg: 1.3% and 9.6%.
name: lossy
seed: 2
duration: 30s
links:
  wifi8_down: {loss: 0.08, burst: 25ms, delay: 20ms, jitter: 5ms, down: 2x, up: 4Mbps, queue: 100ms, lossy_publish: false}
  mobile15_down: {loss: 0.15, burst: 40ms, delay: 35ms, jitter: 10ms, down: 2x, up: 4Mbps, queue: 100ms, lossy_publish: false}
rooms:
  - {name: wifi2_both, count: 20, join_over: 2s, people: [{count: 2, link: wifi2}]}
  - {name: wifi8_down, count: 40, join_over: 2s, people: [{count: 2, link: wifi8_down}]}
  - {name: wifi8_both, count: 40, join_over: 2s, people: [{count: 2, link: wifi8}]}
  - {name: mobile15_down, count: 40, join_over: 2s, people: [{count: 2, link: mobile15_down}]}
  - {name: mobile15_both, count: 40, join_over: 2s, people: [{count: 2, link: mobile15}]}
  - {name: class, count: 2, join_over: 2s, people: [{count: 1, link: clean}, {count: 4, link: wifi2}, {count: 3, link: wifi8}]}
expect:
  wifi2_both.late_frames: {max: 0.0002}
  wifi2_both.resent_ratio: {max: 0.05}
  wifi8_down.late_frames: {max: 0.0005}
  wifi8_down.late_audio: {max: 0.006}
  wifi8_both.late_frames: {max: 0.001}
  mobile15_down.late_frames: {max: 0.02}
  mobile15_down.late_audio: {max: 0.048}
  mobile15_down.video_kbps: {min: 1400}
  mobile15_both.late_frames: {max: 0.07}
  class.late_frames: {max: 0.003}
  class.keyframes_per_min: {max: 4}
  total.failed_joins: {max: 0}
