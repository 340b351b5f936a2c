# Play with the relay held to one steady core that carries ten classes or more. More tutors come early than it could carry classes, and then all of the classes come.
# Nobody may be refused. The last classes go without video, and the lessons that were running lose nothing.
name: early-tutors
seed: 72
duration: 40s
rooms:
  - {name: running, count: 20, join_over: 2s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: first, count: 4, join_over: 2s, people: [{count: 1, link: clean}, {count: 7, link: wifi2, start: 5s}]}
  - {name: last, count: 14, join_over: 10s, people: [{count: 1, link: clean}, {count: 7, link: wifi2, start: 12s}]}
expect:
  running.late_frames: {max: 0.005}
  running.late_audio: {max: 0.003}
  first.late_frames: {max: 0.01}
  total.late_audio: {max: 0.01}
  total.failed_joins: {max: 0}
