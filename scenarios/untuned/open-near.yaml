# The first picture, at 15% of loss on both legs.
seed: 1
duration: 3s
warmup: 0s
links: {home: {loss: 0.15, burst: 40ms, delay: 35ms, jitter: 10ms}}
rooms: [{name: lessons, count: 400, join_over: 0s, people: [{count: 2, link: home}]}]
expect:
  total.join_p99_ms: {max: 1800} # holds first-report-lost
