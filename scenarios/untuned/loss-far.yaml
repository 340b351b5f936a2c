# Loss on both legs, with time for two round trips.
seed: 1
duration: 20s
warmup: 3s
links: {home: {loss: 0.09, burst: 20ms, delay: 80ms, jitter: 4ms}}
rooms: [{name: lessons, count: 72, join_over: 1s, people: [{count: 2, link: home}]}]
expect:
  total.keyframes_made_per_min: {max: 35} # holds try-bounds
  total.late_frames: {max: 0.11} # holds insurance, overtaken-insured, up-fast-repeat
