# A link that loses nothing, and holds four packets in ten back by 70 ms.
seed: 1
duration: 15s
media: {adapts: true}
links: {bonded: {reorder: 0.4, reorder_by: 70ms, delay: 20ms, down: 6Mbps}}
rooms: [{name: lessons, count: 4, people: [{link: clean}, {link: bonded, camera: false}]}]
expect:
  total.video_kbps: {min: 1400} # holds reordering
