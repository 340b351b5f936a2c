# RFC 8867's congested feedback: a student's uplink shrinks below their own video, so their reports
# wait in a full queue and some are dropped. Their downlink stays ample, and so must the tutor's video.
name: rfc8867-feedback
seed: 12
duration: 60s
links:
  choked: {delay: 50ms, down: 2Mbps, up: 2Mbps, queue: 300ms}
rooms:
  - {name: adaptive, count: 4, join_over: 2s, media: {adapts: true}, people: [{count: 1, link: clean}, {count: 1, link: choked}]}
  - {name: fixed, count: 4, join_over: 2s, people: [{count: 1, link: clean}, {count: 1, link: choked}]}
events:
  - {at: 15s, set_link: choked, to: {up: 0.8Mbps}, for: 30s}
expect:
  adaptive.late_tutor_frames: {max: 0.005}
  adaptive.late_frames: {max: 0.02}        # the fall may cost one of the two streams 2 s
  adaptive.video_kbps: {min: 1150}         # 1,500 one way; the other, three quarters of the 1,075 that fits
  fixed.late_tutor_frames: {max: 0.02}     # this student never slows down, and loses half of their reports
