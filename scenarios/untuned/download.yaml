# A download that fills a buffer.
seed: 1
duration: 45s
warmup: 3s
media: {adapts: true}
links: {home: {delay: 18ms, down: 2.4Mbps, up: 20Mbps, queue: 220ms}}
rooms: [{name: lessons, count: 4, join_over: 1s, people: [{count: 2, link: home}]}]
events: [{at: 0s, competing_flow: home, rtt: 80ms}]
expect:
  total.late_frames: {max: 0.25} # holds rival, rival-steady
