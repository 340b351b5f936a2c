# RFC 8867's long TCP flow: a download keeps each person's 300 ms queue filled.
# An even share is 1 Mbit/s, which leaves room for 835 kbit/s of video. Each side must get half of its share.
name: rfc8867-download
seed: 15
duration: 90s
media: {adapts: true}
links:
  contested: {delay: 25ms, down: 2Mbps, up: 20Mbps, queue: 300ms}
rooms:
  - {name: pairs, count: 4, join_over: 2s, people: [{count: 2, link: contested}]}
events:
  - {at: 0s, competing_flow: contested, rtt: 100ms}
expect:
  pairs.video_kbps: {min: 415}
  total.competing_kbps: {min: 500}
  pairs.late_frames: {max: 0.1}            # a frame has time for a full queue, but not for a repair through it
