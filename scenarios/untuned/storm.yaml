# A short outage of a shared link.
seed: 1
duration: 4s
warmup: 3s
shared: {neck: {down: 1.3x, up: 2x, queue: 70ms}}
links: {home: {loss: 0.01, burst: 20ms, delay: 30ms, jitter: 2ms}}
rooms: [{name: lessons, count: 50, join_over: 1s, people: [{link: clean}, {link: home, via: neck}]}]
events: [{at: 1s, outage: neck, for: 260ms}]
expect:
  total.late_tutor_frames: {max: 0.058} # holds outage-hold
  neck.peak_load: {max: 1.2} # holds gentle-until-drained
