# Two downloads in a shallow buffer.
seed: 1
duration: 45s
warmup: 3s
media: {adapts: true}
links: {home: {delay: 18ms, down: 1.6Mbps, up: 20Mbps, queue: 120ms}}
rooms: [{name: lessons, count: 16, join_over: 1s, people: [{count: 2, link: home}]}]
events: [{at: 0s, competing_flow: home, rtt: 50ms, flows: 2}]
expect:
  total.late_frames: {max: 0.4} # holds rival-clear
  total.late_audio: {max: 0.13} # holds late-audio-dropped, rival-loss
  total.resent_ratio: {max: 0.16} # holds no-insurance-congested
