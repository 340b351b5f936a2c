# What forwarding alone costs: 920 streams on clean links, about one core's worth.
name: capacity-clean
seed: 1
duration: 15s
rooms:
  - {name: pairs, count: 180, join_over: 3s, people: [{count: 2, link: clean}]}
  - {name: eights, count: 10, join_over: 3s, people: [{count: 8, link: clean}]}
expect:
  total.late_frames: {max: 0.0005}
