# One relay's share of 30,000 calls whose sizes are spread evenly over two to eight: 750 lessons
# and 18,006 streams. Everyone uses the SDK, and shows the tutor large and the others small.
name: share-of-peak
seed: 3
duration: 15s
media: {client: sdk, adapts: true}
rooms:
  - {name: twos, count: 107, join_over: 10s, people: [{link: clean, tiles: speaker}, {link: wifi2, tiles: speaker}]}
  - {name: threes, count: 107, join_over: 10s, people: [{link: clean, tiles: speaker}, {link: wifi2, tiles: speaker}, {link: wifi8, tiles: speaker}]}
  - {name: fours, count: 107, join_over: 10s, people: [{link: clean, tiles: speaker}, {count: 2, link: wifi2, tiles: speaker}, {link: wifi8, tiles: speaker}]}
  - {name: fives, count: 107, join_over: 10s, people: [{link: clean, tiles: speaker}, {count: 3, link: wifi2, tiles: speaker}, {link: wifi8, tiles: speaker}]}
  - {name: sixes, count: 108, join_over: 10s, people: [{link: clean, tiles: speaker}, {count: 4, link: wifi2, tiles: speaker}, {link: wifi8, tiles: speaker}]}
  - {name: sevens, count: 107, join_over: 10s, people: [{link: clean, tiles: speaker}, {count: 4, link: wifi2, tiles: speaker}, {count: 2, link: wifi8, tiles: speaker}]}
  - {name: eights, count: 107, join_over: 10s, people: [{link: clean, tiles: speaker}, {count: 5, link: wifi2, tiles: speaker}, {count: 2, link: wifi8, tiles: speaker}]}
expect:
  total.late_frames: {max: 0.002}
  total.video_kbps: {min: 1400}
  total.failed_joins: {max: 0}
