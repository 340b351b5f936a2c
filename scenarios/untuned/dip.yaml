# A link that shrinks below its media for 8 s.
seed: 1
duration: 22s
warmup: 3s
media: {adapts: true}
links: {home: {loss: 0.01, burst: 20ms, delay: 24ms, jitter: 2ms, queue: 150ms}}
rooms: [{name: lessons, count: 12, join_over: 1s, people: [{link: clean}, {link: home}]}]
events: [{at: 2s, set_link: home, to: {down: 0.4x}, for: 8s}]
expect:
  total.late_tutor_frames: {max: 0.075} # holds short-deficit
