# A route that gets 75 ms longer.
seed: 1
duration: 12s
warmup: 3s
media: {adapts: true}
links: {home: {delay: 20ms, jitter: 2ms}}
rooms: [{name: lessons, count: 6, join_over: 1s, people: [{count: 2, link: home}]}]
events: [{at: 2s, set_link: home, to: {delay: 95ms}}]
expect:
  total.late_frames: {max: 0.005} # holds detour
