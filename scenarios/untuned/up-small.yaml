# An uplink that shrinks below its media for 10 s.
seed: 1
duration: 20s
warmup: 3s
media: {adapts: true}
links: {home: {loss: 0.02, burst: 20ms, delay: 35ms, queue: 220ms}}
rooms: [{name: lessons, count: 30, join_over: 1s, people: [{link: clean}, {link: home}]}]
events: [{at: 2s, set_link: home, to: {up: 0.65Mbps}, for: 10s}]
expect:
  total.resent_ratio: {max: 0.056} # holds trust
  total.late_frames: {max: 0.086} # holds up-queue
