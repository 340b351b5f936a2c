# Five takeovers on the worst links. Run it with and without --cold, to see what the standby session buys.
name: warm-or-cold
seed: 1
duration: 50s
warmup: 8s
relays: 3
rooms:
  - {name: mobile, count: 40, join_over: 3s, people: [{count: 1, link: wifi8}, {count: 1, link: mobile15}]}
  - {name: light, count: 20, join_over: 3s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
events:
  - {at: 1s, pause: busiest, for: 4s}
  - {at: 11s, kill: busiest, restart_after: 2s}
  - {at: 21s, cut_off: busiest, from: cluster, for: 4s}
  - {at: 31s, cut_off: busiest, from: all, for: 4s}
  - {at: 41s, drain: busiest}
