# Thin video with large keyframes, through a shallow buffer.
seed: 1
duration: 20s
warmup: 3s
media: {video: 300kbps, fps: 5, keyframe_factor: 12}
links: {home: {loss: 0.05, burst: 40ms, delay: 30ms, down: 2.5Mbps, up: 20Mbps, queue: 60ms, lossy_publish: false}}
rooms: [{name: lessons, count: 160, join_over: 1s, people: [{count: 2, link: home}]}]
expect:
  total.late_frames: {max: 0.0095} # holds gentle-repair
