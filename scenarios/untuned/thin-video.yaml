# Very thin video on a lossy link.
seed: 1
duration: 20s
warmup: 3s
media: {video: 60kbps, fps: 10, audio: 24kbps}
links: {home: {loss: 0.12, burst: 40ms, delay: 30ms, down: 2Mbps, lossy_publish: false}}
rooms: [{name: lessons, count: 320, join_over: 1s, people: [{count: 2, link: home}]}]
expect:
  total.late_frames: {max: 0.0017} # holds least-careful-pace
