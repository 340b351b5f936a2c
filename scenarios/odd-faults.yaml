# The faults that failover.yaml leaves out: one-way and pairwise cuts, a standby's death, a starved
# CPU, a second connection on one token, and a change of address.
name: odd-faults
seed: 35
duration: 75s
relays: 3
rooms:
  - {name: pairs, count: 60, join_over: 2s, people: [{count: 1, link: clean}, {count: 1, link: wifi2}]}
  - {name: mobile, count: 20, join_over: 2s, people: [{count: 1, link: wifi8}, {count: 1, link: mobile15}]}
  - {name: groups, count: 10, join_over: 2s, people: [{count: 1, link: clean}, {count: 3, link: wifi8, behaviour: greedy}]}
events:
  - {at: 1s, second_connection: groups, share: 0.3}
  - {at: 3s, rebind: pairs, share: 0.2}
  - {at: 8s, cut_off: busiest, from: clients, direction: in, for: 4s}
  - {at: 18s, cut_off: busiest, from: cluster, direction: out, for: 4s}
  - {at: 18200ms, remove_member: groups, share: 0.1}
  - {at: 28s, cut_off: busiest, from: standby, for: 4s}
  - {at: 35s, kill: standby, restart_after: 2s}
  - {at: 48s, starve: busiest, cpu: 0.02, for: 5s}
  - {at: 58s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 58200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 68s, cut_off: busiest, from: all, direction: out, for: 4s}
expect:
  total.failed_joins: {max: 0}
