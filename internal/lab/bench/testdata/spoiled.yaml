# Builds with faults, and the checks that must report them. spoiled_test.go checks this list.
# Faults share a build only if no check could take one for another.
- name: resends
  edits:
    - file: ../../media/transmit.go # each is changed
      text: "d.peer.config.Output.SendRTP("
      with: "if expires != 0 && len(payload) > 20 { payload = append([]byte{}, payload...); payload[19]++ }; d.peer.config.Output.SendRTP("
    - {file: ../../media/budget/bucket.go, text: "b.tokens -= int64(bytes) * tokenScale", with: ""}
    - {file: ../../media/budget/budget.go, text: "return born + b.MaxAge", with: "return born + b.MaxAge*5/4"}
    - {file: ../../media/counter/counter.go, text: "\"refused_late\"", with: "\"refused_tardy\""}
  bench: [identical, budget, age]
  event: "set_budget: trios, to: {ratio: 0.01, burst_bytes: 3000}"
  audit: [identical, nonces, budget, age, late]
  round: [--lessons=3, "--script=w 4; budget; w 4"]
- name: access
  edits:
    - {file: ../../store/room/room.go, text: "return m, true\n\t}\n\treturn Member{}, false", with: "return m, true\n\t}\n\treturn Member{ID: id, Role: Student, Incarnation: incarnation}, true"}
    - {file: ../../media/access.go, text: "p.noteUnhidden(now, access)", with: "access = Access{}"}
    - {file: ../../control/message/exchange.go, text: "case box.hasHad(p):", with: "case box.hasHad(p), p.from.accepted%5 == 0:"}
    - {file: ../../store/room/outbox.go, text: '"member.left"', with: '"member.gone"'}
  bench: [durable]
  event: "kill: standby"
  audit: [removed, tokens, muted, waiting, messages, events]
  round: [--lessons=4, "--script=w 4; remove; w 8"]
- name: early-acknowledgement
  edits:
    - {file: ../../control/api/pending.go, text: "s.Cluster.AwaitApplied(ctx, record); err != nil", with: "s.Cluster.AwaitApplied(ctx, record); false"}
  audit: [muted, waiting]
  round: [--lessons=3, "--script=side M bbbb; cut M *; w 20"]
- name: no-takeover
  edits:
    - {file: ../../control/cluster/plan/takeover.go, text: "t.handover.Apply(r)", with: ""}
  bench: [resume]
  event: "kill: busiest"
  audit: [resume, drained]
  round: [--lessons=5, "--script=drain R; w 5; whole; stop 1; w 4; whole; stop 2; w 4; whole; stop 3; w 4"]
- name: wrong-words
  edits:
    - {file: ../../control/cluster/plan/route.go, text: "Route{Epoch: r.Epoch,", with: "Route{Epoch: min(r.Epoch, 1),"}
    - {file: ../../control/protocol/error.go, text: '= "removed"', with: '= "banned"'}
    - {file: ../../control/api/records.go, text: "BurstBytes: b.BurstBytes,", with: "BurstBytes: b.BurstBytes + 1,"}
    - {file: ../../media/subscription.go, text: "from = s.keyframes.Newest()", with: "from = s.keyframes.Newest() + 1"}
    - {file: ../../control/lesson/record.go, text: "case refusal != nil:\n\t\tl.end(s, refusal)", with: "case refusal != nil:\n\t\tl.send(s, protocol.Message{Type: protocol.TypeError, Error: refusal})"}
  audit: [one owner, admitted, stored, keyframe, attached]
  round: [--lessons=3, "--script=remove; drain R; w 4"]
- name: late-calls
  edits:
    - {file: ../../control/api/deadline.go, text: 'if text == "" {', with: "if true {"}
    - {file: ../../control/api/late.go, text: "return context.WithDeadline(r.Context(), c.sent.Add(store.CallTimeout))", with: ""}
    - {file: ../../control/api/late.go, text: "return context.WithCancel(r.Context())", with: "return context.WithCancel(context.WithoutCancel(r.Context()))"}
    - {file: ../../control/api/late.go, text: "c, isRemoval := callOf(r), r.Method == http.MethodDelete", with: "if true { return s.Store.Upsert(ctx, r.PathValue(\"room\"), edit) }; c, isRemoval := callOf(r), false"}
    - {file: ../../control/api/late.go, text: "if !c.hasDeadline && (socketOf(r)", with: "if false && (socketOf(r)"}
  audit: [held, voided]
  round: [--lessons=4, "--script=stop 3; w 5; cont 3; w 4"]
- name: no-quorum
  edits:
    - {file: ../../control/api/rooms.go, text: "\treturn record, false, err\n", with: "\treturn record, false, nil\n"}
  audit: [quorum]
  round: [--lessons=3, "--script=kill 12; budget; w 6"]
- name: restless
  edits:
    - {file: ../../control/cluster/plan/takeover.go, text: "owner string) Cause {\n\tr, isAlive := p.reportOf(now, owner)", with: "owner string) Cause {\n\tif p.anyPeer(now, func(r detect.Report) bool { return r.Draining }) && !p.Draining() { return Dead }\n\tr, isAlive := p.reportOf(now, owner)"}
  audit: [moves, bystanders]
  round: [--lessons=6, "--script=drain S; w 8"]
- name: both-replaced
  edits:
    - {file: ../../control/lesson/devices.go, text: "l.end(old, errReplaced)", with: "l.end(old, errReplaced); return errReplaced"}
  audit: [races]
  round: [--lessons=4, "--script=rejoin; rejoin; rejoin; rejoin; rejoin; rejoin; rejoin; rejoin; w 6"]
- name: never-acknowledged
  edits:
    - {file: ../../control/api/rooms.go, text: "change, err := readBody[BudgetChange](r, maxBody)", with: "change, err := readBody[BudgetChange](r, maxBody); err = Pending()"}
  audit: [pending, recovery]
  round: [--lessons=3, "--script=budget; w 11"]
