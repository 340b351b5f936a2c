# Long bursts of loss on both legs.
seed: 1
duration: 20s
warmup: 3s
links: {home: {loss: 0.12, burst: 50ms, delay: 42ms, jitter: 6ms}}
rooms: [{name: lessons, count: 30, join_over: 1s, people: [{count: 2, link: home}]}]
expect:
  total.late_audio: {max: 0.123} # holds audio-insurance
