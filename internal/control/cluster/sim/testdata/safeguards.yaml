# Each safeguard of ownership: the change of text that takes it out, and a scenario that then fails.
# stale_test.go checks this list.
- name: a-client-is-stored
  file: ../../../store/room/succession.go
  text: "r.Clients = append(r.Clients, client)"
  with: ""
  also: [{file: ../../lesson/join.go, text: "&& (slices.Contains(l.record.Clients", with: "&& (true || slices.Contains(l.record.Clients"}]
  package: internal/control/cluster/sim
  test: TestAStaleOwner/clients-stay
- name: a-former-owner-is-listed
  file: ../../../store/room/succession.go
  text: "held < epoch && len(clients) > 0"
  with: "false"
  package: internal/control/cluster/sim
  test: TestAStaleOwner/clients-stay
- name: a-change-waits-for-the-owner
  file: ../plan/record.go
  text: "if len(r.Clients) > 0 {"
  with: "if false {"
  package: internal/control/cluster/sim
  test: TestAStaleOwner/clients-stay
- name: a-change-waits-for-former-owners
  file: ../plan/record.go
  text: "range r.Former {"
  with: "range r.Former[:0] {"
  package: internal/control/cluster/sim
  test: TestAStaleOwner/clients-stay
- name: each-client-must-depart
  file: ../../../store/room/succession.go
  text: "return len(f.Clients) == 0"
  with: "return changed"
  package: internal/control/cluster/sim
  test: TestAStaleOwner/one-client-moves
- name: only-a-departure-counts
  file: ../plan/upkeep.go
  text: "p.LeftBelow[client] > epoch"
  with: "true"
  package: internal/control/cluster/sim
  test: TestAStaleOwner/one-client-moves
- name: a-former-owner-stops
  file: ../../lesson/record.go
  text: "l.media.Deactivate(l.ahead())"
  with: ""
  package: internal/control/cluster/sim
  test: TestSingleFaultsInTurn/^3$
- name: a-standby-carries-nothing
  file: ../../lesson/session.go
  text: "Standby: !l.owned()"
  with: "Standby: false"
  package: internal/control/cluster/sim
  test: TestSingleFaultsInTurn/^3$
- name: a-former-owner-is-no-standby
  file: ../../../store/room/succession.go
  text: "return f.Relay == relay"
  with: "return false"
  package: internal/control/cluster/sim
  test: TestAStaleOwner/unseen-epoch
- name: kept-media-is-no-takeover
  file: ../../../client/failover/connections.go
  text: "\t\tif c.kept {\n"
  with: "\t\tif c.kept = false; c.kept {\n"
  package: internal/control/cluster/sim
  test: TestAStaleOwner/kept-connections
- name: an-older-record-is-ignored
  file: ../../lesson/record.go
  text: "if record.Revision < l.record.Revision {"
  with: "if false {"
  also: [{file: ../plan/record.go, text: "h != nil && h.Revision >= r.Revision", with: "false"}]
  package: internal/control/cluster/sim
  test: TestAStaleOwner/late-record
- name: a-takeover-ends-unlisted-clients
  file: ../../lesson/record.go
  text: "if !slices.Contains(l.record.Clients, s.client) {"
  with: "if false {"
  package: internal/control/cluster/sim
  test: TestAStaleOwner/unlisted-clients
- name: only-a-withheld-leave-opens-a-reservation
  file: ../../lesson/readmit.go
  text: "(held.open || isBack)"
  with: "(held.client != \"\" || isBack)"
  package: internal/control/cluster/sim
  test: TestAStaleOwner/after-the-move
- name: a-reload-tells-only-the-owner
  file: ../../../client/failover/machine.go
  text: "return m.isolatedEpoch\n"
  with: "return 0\n"
  also: [{file: ../../lesson/readmit.go, text: "epoch != l.record.Epoch || ", with: ""}]
  package: internal/control/cluster/sim
  test: TestAStaleOwner/before-the-move
- name: a-readmitted-client-is-listed
  file: ../plan/upkeep.go
  text: "r.AddClients(present.Unlisted)"
  with: ""
  package: internal/control/cluster/sim
  test: TestAStaleOwner/earlier-outage
