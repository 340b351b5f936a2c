# The tutor shares a board that is not being drawn on, so it gives no frames. A latecomer should see it.
duration: 20s
media: {client: sdk, adapts: true}
links:
  fast: {down: 20Mbps, up: 20Mbps}
rooms:
  - name: class
    count: 2
    people: [{link: fast, camera: false, screen: canvas}, {link: fast, camera: false}, {link: fast, camera: false, start: 1s}]
expect:
  class.page_p99_ms: {max: 3000}
