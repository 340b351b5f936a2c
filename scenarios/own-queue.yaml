# The relay's own queue: loss jumps on links with just enough room for media and its repair.
# Resends queue ahead of media at the relay. The rate must hold, because the link is not congested.
name: own-queue
seed: 5
duration: 25s
links:
  snug: {loss: 0.01, burst: 15ms, delay: 20ms, jitter: 3ms, down: 1.45x, up: 20Mbps, queue: 100ms, lossy_publish: false}
rooms:
  - {name: pairs, count: 60, join_over: 2s, media: {adapts: true}, people: [{count: 1, link: clean}, {count: 1, link: snug}]}
  - {name: groups, count: 8, join_over: 2s, media: {adapts: true}, people: [{count: 1, link: clean}, {count: 3, link: snug}]}
events:
  - {at: 5s, set_link: snug, to: {loss: 0.15, burst: 20ms}, for: 15s}
expect:
  pairs.video_kbps: {min: 1440}
  pairs.late_tutor_frames: {max: 0.01}
  groups.video_kbps: {min: 1420}
  groups.late_frames: {max: 0.015}
