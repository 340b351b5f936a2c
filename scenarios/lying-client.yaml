# One member of each room complains about a healthy owner, all the time. That may move a room
# once a minute: at the first complaint, in the warm-up, and once more in these 70 s.
name: lying-client
seed: 33
warmup: 30s # a first complaint waits 6 s from each dial to an owner, and evening out may move the room meanwhile
duration: 70s
relays: 3
rooms:
  - {name: pestered, count: 20, join_over: 1s, people: [{count: 2, link: wifi2}, {count: 1, link: clean, behaviour: liar}]}
expect:
  relay.rooms_moved: {max: 20}
  pestered.late_frames: {max: 0.01}
