# A student on 1 Mbit/s joins a lesson with slides. A page takes over a second on that link, though
# slides need a sixth of it. The page should appear and stay, and cost the class few keyframes.
duration: 40s
media: {client: sdk, adapts: true}
links:
  fast: {down: 20Mbps, up: 20Mbps}
  slow: {down: 1Mbps}
rooms:
  - name: class
    count: 4
    people:
      - {link: fast, camera: false, screen: true}
      - {link: fast, camera: false}
      - {link: slow, camera: false, start: 1s}
expect:
  class.page_p99_ms: {max: 8000}
  class.keyframes_made_per_min: {max: 12}
