# The plot in docs/repair.md: first the bucket is the limit, then the link is.
name: two-limits
seed: 9
duration: 40s
budget: {ratio: 0.25, burst_bytes: 200000}
media: {adapts: true}
links:
  home: {loss: 0.02, burst: 15ms, delay: 20ms, jitter: 3ms, down: 2x, lossy_publish: false}
rooms:
  - {name: pairs, count: 30, join_over: 2s, people: [{count: 2, link: home}]}
events:
  - {at: 4s, set_link: home, to: {loss: 0.15, burst: 30ms}, for: 10s}
  - {at: 20s, set_link: home, to: {down: 0.6x}, for: 8s}
