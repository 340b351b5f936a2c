# Viewers who NACK everything or ask for keyframes without end, on a small budget.
seed: 1
duration: 10s
warmup: 3s
budget: {ratio: 0.15}
links: {home: {loss: 0.06, burst: 30ms, delay: 30ms}}
rooms: [{name: lessons, count: 6, join_over: 1s, people: [{link: clean}, {link: home, behaviour: greedy}, {link: home, behaviour: keyframe_spam}]}]
expect:
  total.late_tutor_frames: {max: 0.058} # holds distrust
