# A download in a buffer so deep that no frame is on time.
seed: 1
duration: 40s
warmup: 3s
media: {adapts: true}
links: {home: {delay: 18ms, down: 2.5Mbps, up: 20Mbps, queue: 800ms}}
rooms: [{name: lessons, count: 3, join_over: 1s, people: [{count: 2, link: home}]}]
events: [{at: 0s, competing_flow: home, rtt: 50ms, for: 20s}]
expect:
  total.competing_kbps: {min: 2100} # holds rival-unbearable
  total.video_kbps: {min: 490} # holds growth-ramp
