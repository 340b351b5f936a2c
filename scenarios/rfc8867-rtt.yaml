# RFC 8867's unequal round trips: ten subscribers, 10 to 150 ms away, behind one bottleneck.
# An even share is 800 kbit/s, which leaves room for 650 of video.
name: rfc8867-rtt
seed: 13
duration: 90s
warmup: 10s
media: {adapts: true}
links:
  d10: {delay: 10ms, down: 20Mbps}
  d25: {delay: 25ms, down: 20Mbps}
  d50: {delay: 50ms, down: 20Mbps}
  d100: {delay: 100ms, down: 20Mbps}
  d150: {delay: 150ms, down: 20Mbps}
shared:
  neck: {down: 8Mbps, up: 100Mbps, queue: 300ms}
rooms:
  - {name: nearest, people: [{count: 2, link: d10, via: neck}]}
  - {name: near, people: [{count: 2, link: d25, via: neck}]}
  - {name: middle, people: [{count: 2, link: d50, via: neck}]}
  - {name: far, people: [{count: 2, link: d100, via: neck}]}
  - {name: farthest, people: [{count: 2, link: d150, via: neck}]}
expect:
  total.video_kbps: {min: 490}             # three quarters of what fits
  total.fairness: {min: 0.9}
  nearest.video_kbps: {min: 325}           # nobody gets under half of an even share
  farthest.video_kbps: {min: 325}
  total.late_frames: {max: 0.02}
  neck.queue_drops: {max: 0.001}           # a delay-based sender need never fill 300 ms of queue
