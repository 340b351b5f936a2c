# Tutors whose uplinks carry a third and two thirds of their usual rate, behind queues of 100 ms.
name: thin-uplinks
seed: 41
duration: 40s
warmup: 8s
media: {client: sdk, adapts: true}
links:
  third: {up: 550kbps}
  two_thirds: {up: 1Mbps}
rooms:
  - {name: third, count: 60, people: [{link: third}, {link: clean, camera: false}]}
  - {name: two_thirds, count: 15, people: [{link: two_thirds}, {link: clean, camera: false}]}
expect:
  third.late_frames: {max: 0.025}
  two_thirds.late_frames: {max: 0.015}
