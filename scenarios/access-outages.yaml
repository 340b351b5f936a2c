# A student's own outage silences both relays, so it must move no room.
name: access-outages
seed: 31
duration: 30s
relays: 3
links:
  flaky: {loss: 0.08, burst: 25ms, delay: 20ms, jitter: 5ms}
  flaky_mobile: {loss: 0.15, burst: 40ms, delay: 35ms, jitter: 10ms}
shared:
  campus: {down: 1.5x, up: 2x, queue: 100ms}
rooms:
  - {name: home, count: 30, join_over: 2s, people: [{count: 1, link: clean}, {count: 1, link: flaky}]}
  - {name: mobile, count: 30, join_over: 2s, people: [{count: 2, link: flaky_mobile}]}
  - {name: school, count: 30, join_over: 2s, people: [{count: 1, link: clean}, {count: 1, link: wifi2, via: campus}]}
events:
  - {at: 1s, outage: flaky, for: 300ms}
  - {at: 2s, outage: flaky_mobile, for: 300ms}
  - {at: 3s, outage: campus, for: 300ms}
  - {at: 8s, outage: flaky, for: 500ms}
  - {at: 9s, outage: flaky_mobile, for: 500ms}
  - {at: 10s, outage: campus, for: 500ms}
  - {at: 15s, outage: flaky, for: 700ms}
  - {at: 16s, outage: flaky_mobile, for: 700ms}
  - {at: 17s, outage: campus, for: 700ms}
  - {at: 22s, outage: flaky, for: 900ms}
  - {at: 23s, outage: flaky_mobile, for: 900ms}
  - {at: 24s, outage: campus, for: 900ms}
expect:
  relay.rooms_moved: {max: 0}
  total.failed_joins: {max: 0}
