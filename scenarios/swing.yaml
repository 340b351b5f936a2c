# A mobile link that loses 8%, and has 600 kbit/s for 10 s and 3 Mbit/s for the next 10, both ways.
# Its owner's camera must be on: its backlog delays the reports on the way down, and that is half of the trouble.
name: swing
seed: 701
duration: 50s
warmup: 22s
media: {client: sdk, adapts: true, least_keyframe: 16000}
links:
  mobile: {loss: 0.08, burst: 25ms, delay: 20ms, jitter: 5ms, down: 3Mbps, up: 3Mbps, queue: 100ms}
rooms:
  - {name: pairs, count: 30, people: [{link: clean}, {link: mobile}]}
events:
  - {at: 0s, set_link: mobile, to: &slow {down: 600kbps, up: 600kbps}, for: 10s}
  - {at: 20s, set_link: mobile, to: *slow, for: 10s}
  - {at: 40s, set_link: mobile, to: *slow, for: 10s}
expect:
  pairs.frozen_on_screen: {max: 0.028}
  pairs.longest_freeze_ms: {max: 2500} # the worst of 180 falls
  pairs.shown_low: {max: 0.18}
  pairs.video_kbps: {min: 580}
  pairs.late_audio: {max: 0.005}
