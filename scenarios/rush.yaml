# Lessons start on the hour: 3,000 people join one relay within a second. Hold it to four cores with
# --relay-cores, which can carry them all, but take only a third of them in a second. Everyone must get in.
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
