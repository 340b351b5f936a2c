# With an age limit of a second, nearly every loss can be repaired, so nearly no keyframe is needed.
name: patient-budget
duration: 50s
budget: {max_age: 1s}
media: {client: sdk, adapts: true}
links:
  mobile15_down: {loss: 0.15, burst: 40ms, delay: 35ms, jitter: 10ms, lossy_publish: false}
rooms:
  - {name: down, count: 4, people: [{count: 2, link: mobile15_down}]}
  - {name: both, count: 4, people: [{count: 2, link: mobile15}]}
expect:
  down.keyframes_made_per_min: {max: 2}
  both.keyframes_made_per_min: {max: 2}
