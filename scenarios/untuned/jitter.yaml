# Jitter of 55 ms, and no queue.
seed: 1
duration: 15s
warmup: 3s
media: {adapts: true}
links: {home: {delay: 25ms, jitter: 55ms}}
rooms: [{name: lessons, count: 6, join_over: 1s, people: [{count: 2, link: home}]}]
expect:
  total.video_kbps: {min: 1100} # holds jitter-slack
