# A publisher who ignores REMB on a small uplink.
seed: 1
duration: 15s
warmup: 3s
links: {home: {delay: 35ms, queue: 220ms}}
rooms: [{name: lessons, count: 6, join_over: 1s, people: [{link: clean}, {link: home}]}]
events: [{at: 2s, set_link: home, to: {up: 0.9Mbps}}]
expect:
  total.late_tutor_frames: {max: 0.076}
