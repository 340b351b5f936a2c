# 600 subscribers on a link that carries half of what they subscribe to. They must share it evenly.
# An even share leaves room for 690 kbit/s of video.
name: crowd
seed: 16
duration: 30s
warmup: 10s
relays: 3
media: {adapts: true}
shared:
  campus: {down: 0.5x, up: 2x, queue: 100ms}
rooms:
  - {name: behind, count: 300, join_over: 3s, people: [{count: 2, link: wifi2, via: campus}]}
expect:
  behind.fairness: {min: 0.9}
  behind.video_kbps: {min: 515}            # three quarters of what fits
  behind.late_frames: {max: 0.02}
  behind.late_audio: {max: 0.02}
  campus.queue_drops: {max: 0.01}
