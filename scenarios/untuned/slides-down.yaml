# Slides for viewers whose links take a second or more over a page, or lose much.
seed: 1
duration: 40s
warmup: 10s
media: {client: sdk, adapts: true}
links:
  fast: {down: 20Mbps, up: 20Mbps}
  slow: {down: 550kbps, delay: 20ms}
  snug: {down: 1.3Mbps, delay: 20ms}
  rural: {loss: 0.03, burst: 20ms, delay: 30ms, jitter: 4ms, down: 1.2Mbps, queue: 150ms}
  far: {loss: 0.12, burst: 35ms, delay: 65ms, jitter: 8ms, down: 4Mbps}
rooms:
  - {name: slow, count: 6, people: [&tutor {link: fast, camera: false, screen: true}, {link: slow, camera: false}]}
  - {name: beside, count: 4, people: [{link: fast, screen: true}, {link: snug, camera: false, tiles: speaker}]}
  - {name: rural, count: 8, people: [*tutor, {link: rural, camera: false}]}
  - {name: far, count: 24, people: [*tutor, {link: far, camera: false}]}
expect:
  slow.keyframes_made_per_min: {max: 0.5} # holds costly-frame-under-way, screen-queued, screen-backlog
  beside.late_frames: {max: 0.0035} # holds screen-ahead
  rural.keyframes_made_per_min: {max: 3} # holds screen-page-limit
  far.keyframes_made_per_min: {max: 7.9} # holds costly-patient
