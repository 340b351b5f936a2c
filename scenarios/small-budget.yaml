# Twelve takeovers on a budget that barely covers the loss, for viewers whose NACKs cannot be trusted.
name: small-budget
seed: 111
duration: 130s
relays: 3
rooms:
  - {name: groups, count: 45, join_over: 2s, people: [{count: 1, link: clean}, {count: 3, link: wifi8, behaviour: greedy}]}
events:
  - {at: 5s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 5200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 12s, set_budget: groups, to: {ratio: 0.6}}
  - {at: 15s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 15200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 22s, set_budget: groups, to: {ratio: 0.6}}
  - {at: 25s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 25200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 32s, set_budget: groups, to: {ratio: 0.6}}
  - {at: 35s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 35200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 42s, set_budget: groups, to: {ratio: 0.6}}
  - {at: 45s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 45200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 52s, set_budget: groups, to: {ratio: 0.6}}
  - {at: 55s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 55200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 62s, set_budget: groups, to: {ratio: 0.6}}
  - {at: 65s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 65200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 72s, set_budget: groups, to: {ratio: 0.6}}
  - {at: 75s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 75200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 82s, set_budget: groups, to: {ratio: 0.6}}
  - {at: 85s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 85200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 92s, set_budget: groups, to: {ratio: 0.6}}
  - {at: 95s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 95200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 102s, set_budget: groups, to: {ratio: 0.6}}
  - {at: 105s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 105200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 112s, set_budget: groups, to: {ratio: 0.6}}
  - {at: 115s, cut_off: busiest, from: cluster, direction: in, for: 4s}
  - {at: 115200ms, set_budget: groups, to: {ratio: 0.1}}
  - {at: 122s, set_budget: groups, to: {ratio: 0.6}}
