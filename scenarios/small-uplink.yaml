# A tutor on an uplink of 800 kbit/s with no loss. Their picture should never freeze.
duration: 50s
warmup: 10s
media: {client: sdk, adapts: true}
links:
  dsl: {up: 800kbps}
rooms:
  - {name: pair, count: 4, people: [{link: dsl}, {link: clean, camera: false}]}
expect:
  pair.frozen_on_screen: {max: 0.005}
  pair.late_frames: {max: 0.005}
