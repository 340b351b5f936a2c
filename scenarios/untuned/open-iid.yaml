# The first seconds on a far link whose loss is not in bursts.
seed: 1
duration: 3s
warmup: 0s
links: {home: {loss: 0.15, burst: 0ms, delay: 95ms, jitter: 10ms}}
rooms: [{name: lessons, count: 200, join_over: 0s, people: [{count: 2, link: home}]}]
expect:
  total.keyframes_made_per_min: {max: 134} # holds fresh-keyframe
