# Subscribers who send no reports, behind a shallow buffer.
seed: 1
duration: 15s
warmup: 3s
links: {home: {loss: 0.04, burst: 60ms, delay: 30ms, down: 1.52x, queue: 12ms, lossy_publish: false}}
rooms: [{name: lessons, count: 32, join_over: 1s, people: [{count: 2, link: home, behaviour: mute}]}]
expect:
  total.keyframes_made_per_min: {max: 4.7} # holds unreported-pace
