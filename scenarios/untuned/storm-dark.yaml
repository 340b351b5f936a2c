# A long outage of a shared link.
seed: 1
duration: 5s
warmup: 3s
shared: {neck: {down: 1.3x, up: 1.6x, queue: 70ms}}
links: {home: {loss: 0.01, burst: 20ms, delay: 22ms, jitter: 2ms}}
rooms: [{name: lessons, count: 30, join_over: 1s, people: [{link: clean}, {link: home, via: neck}]}]
events: [{at: 1s, outage: neck, for: 1300ms}]
expect:
  total.late_frames: {max: 0.37} # holds up-write-off
  total.keyframes_made_per_min: {max: 15} # holds held-until
