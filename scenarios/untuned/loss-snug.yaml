# Loss on a link with little room for repair.
seed: 1
duration: 20s
warmup: 3s
media: {adapts: true}
links: {home: {loss: 0.11, burst: 12ms, delay: 30ms, jitter: 4ms, down: 1.4x, lossy_publish: false}}
rooms: [{name: lessons, count: 48, join_over: 1s, people: [{count: 2, link: home}]}]
expect:
  total.late_audio: {max: 0.0072} # holds cheap-insurance
  total.resent_ratio: {max: 0.28} # holds unnacked
  total.late_frames: {max: 0.015} # holds blind-handicap, risk-handicap
