# A muted browser is silent between frames, which must not be taken for loss. On a link that loses 8%,
# it should resend about what one with a live microphone does.
duration: 25s
media: {client: sdk, adapts: true}
rooms:
  - {name: live, count: 12, people: [{link: wifi8}, {link: clean, camera: false}]}
  - {name: muted, count: 12, people: [{link: wifi8, microphone: false}, {link: clean, camera: false}]}
  - {name: muted_15fps, count: 12, media: {fps: 15}, people: [{link: wifi8, microphone: false}, {link: clean, camera: false}]}
expect:
  live.uplink_resent_ratio: {max: 0.14}
  muted.uplink_resent_ratio: {max: 0.14}
  muted_15fps.uplink_resent_ratio: {max: 0.14}
