# Seven students whose cameras and microphones are off, each on 1.2 Mbit/s. They should get the
# tutor as a lone student does, since streams that send nothing need no bandwidth.
duration: 25s
warmup: 20s
media: {client: sdk, adapts: true}
links:
  thin: {down: 1.2Mbps}
rooms:
  - {name: class, count: 2, people: [{link: clean}, {count: 7, link: thin, camera: false, microphone: false}]}
  - {name: lone, count: 2, people: [{link: clean}, {link: thin, camera: false, microphone: false}]}
expect:
  class.video_kbps: {min: 700}
  lone.video_kbps: {min: 700}
