# Loss that needs most of a small budget.
seed: 1
duration: 20s
warmup: 3s
budget: {ratio: 0.2, burst_bytes: 100000}
links: {home: {loss: 0.11, burst: 35ms, delay: 30ms, jitter: 4ms, lossy_publish: false}}
rooms: [{name: lessons, count: 40, join_over: 1s, people: [{count: 2, link: home}]}]
expect:
  total.late_frames: {max: 0.023} # holds scarcity
