# Students' addresses change in mid-call, and others join over bad links. No relay is at fault, so no room may move.
name: address-changes
seed: 37
duration: 40s
relays: 3
media: {video: 300kbps}
rooms:
  - {name: roaming, count: 60, join_over: 2s, people: [{count: 1, link: wifi2}, {count: 1, link: mobile15}]}
  - {name: joining, count: 600, start: 1s, join_over: 30s, stay: 8s, people: [{count: 2, link: mobile15}]}
events:
  - {at: 3s, rebind: roaming, share: 0.5}
  - {at: 14s, rebind: roaming, share: 0.5}
  - {at: 25s, rebind: roaming}
expect:
  relay.rooms_moved: {max: 0}
