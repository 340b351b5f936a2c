# Cameras on thin uplinks: with a short buffer, with loss, and one that grows.
seed: 1
duration: 25s
warmup: 8s
media: {client: sdk, adapts: true}
links:
  short: {up: 650kbps, delay: 25ms, queue: 70ms}
  lossy: {up: 900kbps, loss: 0.12, burst: 30ms, delay: 30ms, jitter: 6ms, queue: 120ms}
  grows: {up: 450kbps, delay: 25ms}
rooms:
  - {name: short, count: 6, people: [{link: short}, &viewer {link: clean, camera: false}]}
  - {name: lossy, count: 20, media: {client: plain}, people: [{link: lossy}, *viewer]}
  - {name: grows, count: 4, people: [{link: grows}, *viewer]}
  - {name: lossy_sdk, count: 20, people: [{link: lossy}, *viewer]}
events: [{at: 2s, set_link: grows, to: {up: 3Mbps}}]
expect:
  short.frozen_on_screen: {max: 0.006} # holds up-trains, up-proving-queue, up-beside
  short.video_kbps: {min: 440} # holds up-creep
  lossy.frozen: {max: 0.197} # holds up-loss-room
  lossy.keyframes_made_per_min: {max: 0.5} # holds up-costly
  grows.video_kbps: {min: 1000} # holds up-return
  lossy_sdk.frozen_on_screen: {max: 0.055}
  lossy_sdk.keyframes_made_per_min: {max: 0.5}
