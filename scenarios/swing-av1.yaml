# The link of `swing`, with encoders that take a second to slow down, as Chromium's AV1 does.
name: swing-av1
seed: 701
duration: 50s
warmup: 22s
media: {client: sdk, adapts: true, least_keyframe: 16000, encoder_lags: true}
links:
  mobile: {loss: 0.08, burst: 25ms, delay: 20ms, jitter: 5ms, down: 3Mbps, up: 3Mbps, queue: 100ms}
rooms:
  - {name: pairs, count: 80, people: [{link: clean}, {link: mobile}]}
events:
  - {at: 0s, set_link: mobile, to: &slow {down: 600kbps, up: 600kbps}, for: 10s}
  - {at: 20s, set_link: mobile, to: *slow, for: 10s}
  - {at: 40s, set_link: mobile, to: *slow, for: 10s}
expect:
  pairs.frozen_on_screen: {max: 0.016}
  pairs.longest_freeze_ms: {max: 2500} # the worst of 480 falls
  pairs.shown_low: {max: 0.145}
  pairs.video_kbps: {min: 630}
  pairs.late_audio: {max: 0.0028}
