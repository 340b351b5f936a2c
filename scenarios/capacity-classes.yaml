# Rooms of two to eight in equal numbers: 4,536 streams. It is a quarter of `share-of-peak`, with plain clients.
name: capacity-classes
seed: 3
duration: 15s
rooms:
  - {name: twos, count: 27, join_over: 8s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: threes, count: 27, join_over: 8s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: fours, count: 27, join_over: 8s, people: [{count: 1, link: clean}, {count: 2, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: fives, count: 27, join_over: 8s, people: [{count: 1, link: clean}, {count: 3, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: sixes, count: 27, join_over: 8s, people: [{count: 1, link: clean}, {count: 4, link: wifi2}, {count: 1, link: wifi8}]}
  - {name: sevens, count: 27, join_over: 8s, people: [{count: 1, link: clean}, {count: 4, link: wifi2}, {count: 2, link: wifi8}]}
  - {name: eights, count: 27, join_over: 8s, people: [{count: 1, link: clean}, {count: 5, link: wifi2}, {count: 2, link: wifi8}]}
expect:
  total.late_frames: {max: 0.002}
  total.failed_joins: {max: 0}
