# Lessons in which one person's link is too small for what their page shows. Everyone should move.
name: small-downlink
duration: 30s
warmup: 10s
media: {client: sdk, adapts: true, small_video: 100kbps}
links:
  home: {down: 2.5Mbps}
  shared_home: {down: 1.5Mbps}
  village: {down: 1Mbps}
rooms:
  - {name: four, count: 2, people: [{count: 3, link: clean}, {link: home, tiles: speaker}]}
  - {name: small_tiles, count: 2, people: [{link: village, tiles: speaker}, {count: 3, link: clean}]}
  - {name: six_tiles, people: [{link: clean}, {link: village, tiles: speaker}, {count: 5, link: clean, microphone: false, tiles: speaker}]}
  - {name: eight, people: [{link: clean}, {link: shared_home, tiles: speaker}, {count: 6, link: clean, microphone: false, tiles: speaker}]}
expect:
  four.late_frames_worst: {max: 0.01}
  four.shown_low: {max: 0}
  small_tiles.late_frames_worst: {max: 0.01}
  six_tiles.late_frames_worst: {max: 0.01}
  eight.late_frames_worst: {max: 0.01}
