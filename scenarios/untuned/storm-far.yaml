# An outage of a shared link that is far away.
seed: 1
duration: 4s
warmup: 4s
shared: {neck: {down: 1.3x, up: 2x, queue: 70ms}}
links: {home: {loss: 0.01, burst: 20ms, delay: 85ms, jitter: 2ms}}
rooms: [{name: lessons, count: 40, join_over: 1s, people: [{link: clean}, {link: home, via: neck}]}]
events: [{at: 1s, outage: neck, for: 330ms}]
expect:
  neck.queue_drops: {max: 0.005} # holds gentle
  neck.peak_load: {max: 1.14} # holds gentle-lead
  neck.recovery_ms: {max: 1000} # holds silent-repeat and silent-sooner
  total.keyframes_made_per_min: {max: 18} # holds outage-not-loss
