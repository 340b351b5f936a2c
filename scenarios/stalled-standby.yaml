# A relay that stalls, or is cut from one peer, may lose its own rooms but takes none from a healthy owner.
# Here it owns none, since the only room is on another relay.
name: stalled-standby
seed: 32
duration: 40s
relays: 3
rooms:
  - {name: class, count: 1, people: [{count: 1, link: clean}, {count: 5, link: wifi2}, {count: 2, link: wifi8}]}
events:
  - {at: 1s, pause: standby, for: 600ms}
  - {at: 5s, pause: standby, for: 3s}
  - {at: 11s, starve: standby, cpu: 0.03, for: 4s}
  - {at: 18s, cut_off: standby, from: busiest, for: 3s}
  - {at: 24s, cut_off: standby, from: cluster, direction: in, for: 3s}
  - {at: 30s, kill: standby, restart_after: 2s}
expect:
  relay.rooms_moved: {max: 0}
  class.late_frames: {max: 0.005}
