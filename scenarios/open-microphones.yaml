# A class of eight on lossy links of 2 Mbit/s, who leave their microphones on and speak one at a time.
name: open-microphones
duration: 44s
warmup: 12s
media: {client: sdk, adapts: true, video: 1Mbps}
links:
  wifi: {loss: 8%, burst: 25ms, delay: 20ms, jitter: 5ms, down: 2Mbps, up: 4Mbps}
  mobile: {loss: 15%, burst: 40ms, delay: 35ms, jitter: 10ms, down: 2Mbps, up: 4Mbps}
rooms:
  - name: eight
    count: 3
    people:
      - {count: 4, link: wifi, speaks: in_turn, tiles: speaker}
      - {count: 4, link: mobile, speaks: in_turn, tiles: speaker}
expect:
  eight.frozen_on_screen: {max: 0.03}
  eight.late_audio: {max: 0.02}
