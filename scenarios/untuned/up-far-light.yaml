# Publishers who lose little, and are so far away that only one resend is in time.
seed: 1
duration: 25s
warmup: 8s
media: {adapts: true}
links: {abroad: {loss: 0.025, burst: 20ms, delay: 100ms, jitter: 4ms, up: 6Mbps}, far: {delay: 50ms}}
rooms: [{name: lessons, count: 16, people: [{link: abroad}, {link: far, camera: false}]}]
expect:
  total.late_frames: {max: 0.0037} # holds up-told-far
