# Lessons start on the hour: 3,000 people join one relay within a second. Hold it to one core with
# --relay-cores, so that this is ten times what it can take. Everyone must still get in.
name: rush
seed: 39
duration: 30s
warmup: 0s
media: {video: 8kbps, fps: 5, audio: 2kbps, audio_packets: 5}
links:
  clean: {down: 3Mbps}
rooms:
  - {name: pairs, count: 1500, start: 0s, join_over: 1s, people: [{count: 2, link: clean}]}
expect:
  total.failed_joins: {max: 0}
