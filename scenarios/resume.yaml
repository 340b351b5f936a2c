# How soon each kind of link is back after a kill and after a pause. Run it with and without --cold.
name: resume
seed: 36
duration: 60s
relays: 3
rooms:
  - {name: clean, count: 40, join_over: 3s, people: [{count: 2, link: clean}]}
  - {name: wifi8, count: 40, join_over: 3s, people: [{count: 2, link: wifi8}]}
  - {name: mobile15, count: 40, join_over: 3s, people: [{count: 2, link: mobile15}]}
events:
  - {at: 3s, kill: busiest, restart_after: 2s}
  - {at: 18s, pause: busiest, for: 4s}
  - {at: 33s, kill: busiest, restart_after: 2s}
  - {at: 48s, pause: busiest, for: 4s}
expect:
  total.resume_max_ms: {max: 3000}
