# Every node is cut from every other for 15 s, so the store has no quorum. Calls go on. Changes and
# new rooms wait, and all recovers unaided.
name: no-quorum
seed: 34
duration: 30s
relays: 3
rooms:
  - {name: running, count: 40, join_over: 2s, people: [{count: 1, link: clean}, {count: 2, link: wifi2}]}
  - {name: waiting, count: 10, start: 10s, join_over: 2s, people: [{count: 2, link: wifi2}]}
events:
  - {at: 2s, cut_off: 0, from: cluster, for: 15s}
  - {at: 2s, cut_off: 1, from: cluster, for: 15s}
  - {at: 5s, set_budget: running, to: {ratio: 0.3}}
  - {at: 5s, remove_member: running, share: 0.05}
expect:
  running.late_frames: {max: 0.002}
  total.failed_joins: {max: 0}
