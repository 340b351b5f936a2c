# Two viewers in a class ask for keyframes without end. They should harm only themselves, so a
# publisher should make no more keyframes than for a viewer on a poor link.
duration: 40s
media: {client: sdk, adapts: true}
rooms:
  - {name: class, people: [{count: 4, link: clean}, {count: 2, link: clean, behaviour: keyframe_spam}]}
expect:
  class.keyframes_made_per_min: {max: 12}
