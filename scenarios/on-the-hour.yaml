# Play with the relay held to one core. It is nearly full when a thousand people come within a second.
name: on-the-hour
seed: 41
duration: 20s
rooms:
  - {name: running, count: 7, join_over: 2s, people: [{count: 1, link: clean}, {count: 7, link: wifi2}]}
  - {name: rush, count: 500, start: 1s, join_over: 1s, stay: 15s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
expect:
  running.late_frames: {max: 0.005}
  running.late_audio: {max: 0.003}
  rush.refused_joins: {max: 1000}
  total.failed_joins: {max: 0}
