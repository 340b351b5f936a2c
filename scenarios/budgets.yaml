# The table in docs/repair.md: what each budget gives on each link, with loss on both legs.
name: budgets
seed: 10
duration: 60s
rooms:
  - {name: default_wifi2, count: 40, people: [{count: 2, link: wifi2}]}
  - {name: default_wifi8, count: 40, people: [{count: 2, link: wifi8}]}
  - {name: default_mobile15, count: 40, people: [{count: 2, link: mobile15}]}
  - {name: ratio30_wifi2, count: 40, budget: {ratio: 0.3}, people: [{count: 2, link: wifi2}]}
  - {name: ratio30_wifi8, count: 40, budget: {ratio: 0.3}, people: [{count: 2, link: wifi8}]}
  - {name: ratio30_mobile15, count: 40, budget: {ratio: 0.3}, people: [{count: 2, link: mobile15}]}
  - {name: ratio15_wifi2, count: 40, budget: {ratio: 0.15}, people: [{count: 2, link: wifi2}]}
  - {name: ratio15_wifi8, count: 40, budget: {ratio: 0.15}, people: [{count: 2, link: wifi8}]}
  - {name: ratio15_mobile15, count: 40, budget: {ratio: 0.15}, people: [{count: 2, link: mobile15}]}
  - {name: burst64k_wifi2, count: 40, budget: {burst_bytes: 65536}, people: [{count: 2, link: wifi2}]}
  - {name: burst64k_wifi8, count: 40, budget: {burst_bytes: 65536}, people: [{count: 2, link: wifi8}]}
  - {name: burst64k_mobile15, count: 40, budget: {burst_bytes: 65536}, people: [{count: 2, link: mobile15}]}
  - {name: age250_wifi2, count: 40, budget: {max_age: 250ms}, people: [{count: 2, link: wifi2}]}
  - {name: age250_wifi8, count: 40, budget: {max_age: 250ms}, people: [{count: 2, link: wifi8}]}
  - {name: age250_mobile15, count: 40, budget: {max_age: 250ms}, people: [{count: 2, link: mobile15}]}
  - {name: age800_wifi2, count: 40, budget: {max_age: 800ms}, people: [{count: 2, link: wifi2}]}
  - {name: age800_wifi8, count: 40, budget: {max_age: 800ms}, people: [{count: 2, link: wifi8}]}
  - {name: age800_mobile15, count: 40, budget: {max_age: 800ms}, people: [{count: 2, link: mobile15}]}
