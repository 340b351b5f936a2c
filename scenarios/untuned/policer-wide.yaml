# A policer between the media rate and the most that the relay would send at.
seed: 1
duration: 25s
warmup: 3s
links: {home: {loss: 0.01, burst: 20ms, delay: 24ms, jitter: 2ms, down: 1.7x, queue: 0ms, up: 20Mbps, lossy_publish: false}}
rooms: [{name: lessons, count: 32, join_over: 1s, people: [{link: clean}, {link: home}]}]
expect:
  total.resent_ratio: {max: 0.046} # holds policer
