# A policer far below the media rate.
seed: 1
duration: 20s
warmup: 3s
media: {adapts: true}
links: {home: {loss: 0.01, burst: 20ms, delay: 24ms, jitter: 2ms, down: 0.55x, queue: 0ms, up: 20Mbps, lossy_publish: false}}
rooms: [{name: lessons, count: 10, join_over: 1s, people: [{link: clean}, {link: home}]}]
expect:
  total.fairness: {min: 0.66} # holds overload
