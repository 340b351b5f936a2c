# An hour of lessons starting and ending, about 300 video streams at a time. Watch
# the relays' memory, goroutines and descriptors while it runs.
name: soak
seed: 1
duration: 60m
relays: 2
rooms:
  - {name: pairs, count: 4000, start: 1s, join_over: 59m, stay: 30s, people: [{count: 1, link: clean}, {count: 1, link: wifi8}]}
  - {name: fours, count: 800, start: 1s, join_over: 59m, stay: 45s, people: [{count: 2, link: wifi2}, {count: 1, link: wifi8}, {count: 1, link: mobile15}]}
  - {name: eights, count: 130, start: 1s, join_over: 59m, stay: 55s, people: [{count: 6, link: wifi2}, {count: 2, link: wifi8}]}
expect:
  total.failed_joins: {max: 0}
  relay.rss_mb: {max: 200}
