# For bench --turn. The stalls make the relays ask for bonds, and again after each fault.
name: bonded
relays: 3
media: {video: 300kbps, fps: 15, audio: 16kbps}
warmup: 10s
duration: 75s
links: {stalling: {loss: 0.03, delay: 20ms, stall: {every: 1500ms, for: 130ms}}}
rooms:
  - {name: trios, count: 4, people: [{link: clean}, {count: 2, link: stalling}]}
events:
  - {at: 1s, set_budget: trios, to: {ratio: 0.2, burst_bytes: 16000}}
  - {at: 3s, remove_member: trios, share: 0.1}
  - {at: 6s, kill: busiest, restart_after: 2s, disk: kept}
  - {at: 24s, pause: busiest, for: 6s}
  - {at: 40s, remove_member: trios, share: 0.1}
  - {at: 43s, cut_off: busiest, from: cluster, for: 6s}
  - {at: 62s, cut_off: busiest, from: all}
