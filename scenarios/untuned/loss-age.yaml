# Heavy loss under a high age limit.
seed: 1
duration: 20s
warmup: 3s
budget: {max_age: 900ms}
links: {home: {loss: 0.17, burst: 50ms, delay: 40ms, jitter: 4ms, lossy_publish: false}}
rooms: [{name: lessons, count: 24, join_over: 1s, people: [{count: 2, link: home}]}]
expect:
  total.late_frames: {max: 0.035} # holds useful-age
