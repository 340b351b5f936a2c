# Slides and tiles on links that stall, and are too small for them.
seed: 1
duration: 20s
warmup: 3s
media: {client: sdk, adapts: true}
links: {home: {loss: 0.02, burst: 20ms, delay: 25ms, down: 2Mbps, stall: {every: 3s, for: 110ms}}}
rooms: [{name: lessons, count: 15, join_over: 1s, people: [{link: clean, screen: true}, {count: 3, link: home, tiles: speaker}]}]
expect:
  total.late_tutor_frames: {max: 0.01}
  total.late_frames: {max: 0.01}
