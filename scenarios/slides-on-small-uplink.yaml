# A tutor shows slides over an uplink of 800 kbit/s, on which a page takes a second and a half.
duration: 40s
media: {client: sdk, adapts: true}
links:
  fast: {down: 20Mbps, up: 20Mbps}
  dsl: {down: 8Mbps, up: 800kbps}
rooms:
  - {name: class, count: 4, people: [{link: dsl, camera: false, screen: true}, {link: fast, camera: false}]}
expect:
  class.page_p99_ms: {max: 8000}
  class.keyframes_made_per_min: {max: 12}
