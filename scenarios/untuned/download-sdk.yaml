# A download on a wide link, beside people who can fall back on a small encoding.
seed: 1
duration: 40s
warmup: 3s
media: {client: sdk, adapts: true}
links: {home: {delay: 18ms, down: 5Mbps, up: 20Mbps, queue: 240ms}}
rooms: [{name: lessons, count: 3, join_over: 1s, people: [{count: 2, link: home}]}]
events: [{at: 0s, competing_flow: home, rtt: 70ms}]
expect:
  total.video_kbps: {min: 300} # holds raise-beside-rival
