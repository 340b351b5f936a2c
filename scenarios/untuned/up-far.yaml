# Publishers who lose much, and are far away.
seed: 1
duration: 25s
warmup: 8s
media: {adapts: true}
links: {abroad: {loss: 0.12, burst: 30ms, delay: 85ms, jitter: 6ms, up: 6Mbps}}
rooms: [{name: lessons, count: 10, people: [{link: abroad}, {link: clean, camera: false}]}]
expect:
  total.late_frames: {max: 0.025} # holds up-told-rtt
