# Lossy Wi-Fi that also pauses to scan. Its rate never changes.
seed: 1
duration: 20s
warmup: 8s
media: {client: sdk, adapts: true}
links:
  short: &wifi {loss: 0.05, burst: 30ms, delay: 16ms, jitter: 4ms, down: 6Mbps, stall: {every: 3s, for: 140ms}}
  long: {<<: *wifi, stall: {every: 4s, for: 240ms}}
rooms:
  - {name: short, count: 8, people: [{link: clean}, {link: short}]}
  - {name: long, count: 8, people: [{link: clean}, {link: long}]}
expect:
  short.video_kbps: {min: 1300} # holds pause-has-no-rate
  long.video_kbps: {min: 1300}
  total.shown_low: {max: 0.015}
