# Slides over uplinks that a page overflows.
seed: 1
duration: 40s
media: {client: sdk, adapts: true}
links:
  fast: {down: 20Mbps, up: 20Mbps}
  thin: {up: 540kbps, delay: 20ms, queue: 160ms}
  home: {up: 4.5Mbps, delay: 15ms, queue: 80ms}
rooms:
  - {name: thin, count: 8, people: [{link: thin, camera: false, screen: true}, {link: fast, camera: false}]}
  - {name: home, count: 2, people: [{link: home, camera: false, screen: true}, {link: fast, camera: false}]}
expect:
  thin.keyframes_made_per_min: {max: 15} # holds costly-ask-for
  home.uplink_resent_ratio: {max: 0.05} # holds screen-limit
