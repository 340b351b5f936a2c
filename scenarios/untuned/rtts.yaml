# Unequal round trips through one bottleneck.
seed: 1
duration: 50s
warmup: 10s
media: {adapts: true}
links: {a: {delay: 8ms, down: 20Mbps}, b: {delay: 60ms, down: 20Mbps}, c: {delay: 130ms, down: 20Mbps}}
shared: {neck: {down: 8Mbps, up: 100Mbps, queue: 220ms}}
rooms:
  - {name: a, count: 2, people: [{count: 2, link: a, via: neck}]}
  - {name: b, count: 2, people: [{count: 2, link: b, via: neck}]}
  - {name: c, count: 2, people: [{count: 2, link: c, via: neck}]}
expect:
  total.fairness: {min: 0.9} # holds fair-rtt, even-growth
  total.late_frames: {max: 0.0088} # holds remb-hurry, resume-probe
