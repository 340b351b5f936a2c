# More loss than any built-in link has.
seed: 1
duration: 20s
warmup: 3s
links: {home: {loss: 0.18, burst: 30ms, delay: 28ms, jitter: 7ms, lossy_publish: false}}
rooms: [{name: lessons, count: 30, join_over: 1s, people: [{count: 2, link: home}]}]
expect:
  total.late_audio: {max: 0.032} # holds audio-lead
