# RFC 8867's variable capacity: 1, 2.5, 0.6 and 1 Mbit/s from 0, 40, 60 and 80 s.
# After audio and headers those leave room for 835, 1,500, 465 and 835 kbit/s of video, 894 on average.
name: rfc8867-steps
seed: 11
duration: 100s
media: {adapts: true}
links:
  stepped: {delay: 50ms, down: 1Mbps, up: 20Mbps, queue: 300ms}
rooms:
  - {name: pairs, count: 4, join_over: 2s, people: [{count: 2, link: stepped}]}
events:
  - {at: 40s, set_link: stepped, to: {down: 2.5Mbps}}
  - {at: 60s, set_link: stepped, to: {down: 0.6Mbps}}
  - {at: 80s, set_link: stepped, to: {down: 1Mbps}}
expect:
  pairs.video_kbps: {min: 670}             # three quarters of what fits
  pairs.late_frames: {max: 0.02}           # the fall to a quarter may cost 2 s
  pairs.late_audio: {max: 0.02}
  pairs.frame_delay_p50_ms: {max: 200}     # 100 on the way, 33 for the frame's bytes, and no standing queue
