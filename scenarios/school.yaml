# 25 students of different lessons, on three relays, behind one link that is tight both ways. Then a relay dies.
name: school
seed: 1
duration: 30s
warmup: 8s
relays: 3
media: {client: sdk, adapts: true, least_keyframe: 16000, encoder_lags: true}
shared:
  school: {down: 10Mbps, up: 10Mbps, queue: 50ms}
rooms:
  - {name: behind, count: 25, join_over: 10s, people: [{link: clean}, {link: wifi2, via: school}]}
events:
  - {at: 10s, kill: busiest}
expect:
  behind.late_frames: {max: 0.03}
  behind.late_audio: {max: 0.03}
  behind.resume_max_ms: {max: 3000}
  school.queue_drops: {max: 0.02}
