# A relay dies while three carry 4,500 streams. With four shards each, the survivors'
# shards end up as full as those of `capacity` on eight.
name: capacity-death
seed: 8
duration: 15s
relays: 3
rooms:
  - {name: pairs, count: 700, join_over: 5s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: busy_pairs, count: 200, join_over: 5s, people: [{count: 1, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: mobile_pairs, count: 60, join_over: 5s, people: [{count: 1, link: clean}, {count: 1, link: mobile15}]}
  - {name: fours, count: 75, join_over: 5s, people: [{count: 1, link: clean}, {count: 2, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: eights, count: 30, join_over: 5s, people: [{count: 1, link: clean}, {count: 5, link: wifi2}, {count: 2, link: wifi8}]}
events:
  - {at: 5s, kill: busiest}
expect:
  total.resume_max_ms: {max: 3000}
  total.resume_p50_ms: {max: 1000}
