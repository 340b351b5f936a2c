# Three relays carry 8,064 full-rate streams, in rooms of two to eight. One dies and comes back, and then one is cut off.
name: capacity-faults
seed: 8
duration: 40s
relays: 3
rooms:
  - {name: twos, count: 48, join_over: 10s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: threes, count: 48, join_over: 10s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: fours, count: 48, join_over: 10s, people: [{count: 1, link: clean}, {count: 2, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: fives, count: 48, join_over: 10s, people: [{count: 1, link: clean}, {count: 3, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: sixes, count: 48, join_over: 10s, people: [{count: 1, link: clean}, {count: 4, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: sevens, count: 48, join_over: 10s, people: [{count: 1, link: clean}, {count: 4, link: wifi2}, {count: 2, link: wifi8}]}
  - {name: eights, count: 48, join_over: 10s, people: [{count: 1, link: clean}, {count: 5, link: wifi2}, {count: 2, link: wifi8}]}
events:
  - {at: 5s, kill: busiest, restart_after: 5s}
  - {at: 28s, cut_off: busiest, from: all, for: 6s}
expect:
  total.resume_max_ms: {max: 3000}
  total.failed_joins: {max: 0}
