# RFC 8867's competing media flows: two subscribers fill a bottleneck, and two more join them.
# An even share is then 1 Mbit/s, which leaves room for 835 kbit/s of video.
name: rfc8867-latecomer
seed: 14
duration: 80s
media: {adapts: true}
links:
  wide: {delay: 50ms, down: 20Mbps}
shared:
  neck: {down: 4Mbps, up: 100Mbps, queue: 300ms}
rooms:
  - {name: early, people: [{count: 2, link: wide, via: neck}]}
  - {name: late, start: 10s, people: [{count: 2, link: wide, via: neck}]}
expect:
  total.video_kbps: {min: 660}             # three quarters of the 880 that fits
  total.fairness: {min: 0.9}
  total.late_frames: {max: 0.02}
  neck.queue_drops: {max: 0.001}
