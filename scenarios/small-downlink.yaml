# A class of four with one student on 2.5 Mbit/s, and one whose tutor has only small tiles
# on 1 Mbit/s. Everyone should move.
name: small-downlink
duration: 30s
warmup: 10s
media: {client: sdk, adapts: true, small_video: 100kbps}
links:
  home: {down: 2.5Mbps}
  village: {down: 1Mbps}
rooms:
  - {name: four, count: 2, people: [{count: 3, link: clean}, {link: home, tiles: speaker}]}
  - {name: small_tiles, count: 2, people: [{link: village, tiles: speaker}, {count: 3, link: clean}]}
expect:
  four.late_frames_worst: {max: 0.01}
  small_tiles.late_frames_worst: {max: 0.01}
