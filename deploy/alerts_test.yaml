# Run with: promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: all members of the store die, and a plain relay runs on
    interval: 15s
    input_series:
      - {series: 'brightrelay_store_has_leader{instance="a"}', values: 1x4 stale}
      - {series: 'brightrelay_store_has_leader{instance="b"}', values: 1x4 0x8 stale}
      - {series: 'brightrelay_people{instance="c"}', values: 5x240}
    alert_rule_test:
      - {eval_time: 1m, alertname: StoreHasNoQuorum, exp_alerts: []}
      - eval_time: 3m
        alertname: StoreHasNoQuorum
        exp_alerts: &no_quorum
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Running calls go on, but nobody can join, no room can be changed, and none fails over.
      - {eval_time: 1h, alertname: StoreHasNoQuorum, exp_alerts: *no_quorum}

  - name: a certificate of 90 days has 20 left, and one of 6 days has 3
    interval: 1m
    input_series:
      - {series: 'brightrelay_certificate_start_timestamp_seconds{instance="a",certificate="tls-cert"}', values: -6048000x10}
      - {series: 'brightrelay_certificate_end_timestamp_seconds{instance="a",certificate="tls-cert"}', values: 1728000x10}
      - {series: 'brightrelay_certificate_start_timestamp_seconds{instance="b",certificate="tls-cert"}', values: -259200x10}
      - {series: 'brightrelay_certificate_end_timestamp_seconds{instance="b",certificate="tls-cert"}', values: 259200x10}
      - {series: 'brightrelay_certificate_end_timestamp_seconds{instance="c",certificate="store-cert"}', values: 120x10}
    alert_rule_test:
      - eval_time: 1m
        alertname: CertificateEndsSoon
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, certificate: tls-cert}
            exp_annotations: {summary: Renew the tls-cert certificate of a. That needs no restart.}
      - {eval_time: 1m, alertname: CertificateHasEnded, exp_alerts: []}
      - eval_time: 3m
        alertname: CertificateHasEnded
        exp_alerts:
          - exp_labels: {severity: critical, instance: c, certificate: store-cert}
            exp_annotations: {summary: "The store-cert certificate of c has expired, so new connections fail."}

  - name: an external etcd has no members among the nodes
    interval: 1m
    input_series:
      - {series: 'brightrelay_people{instance="c"}', values: 5x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: StoreHasNoQuorum, exp_alerts: []}

  - name: rooms pile up in one store, and another has a rush of joins
    interval: 1m
    input_series:
      - {series: 'brightrelay_store_size_bytes{instance="a"}', values: 900000000+10000000x80}
      - {series: 'brightrelay_store_size_bytes{instance="b"}', values: 100000000x60 2000000000x15 100000000x5}
    alert_rule_test:
      - {eval_time: 1h, alertname: StoreFilling, exp_alerts: []}
      - eval_time: 75m
        alertname: StoreFilling
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Rooms are piling up in the store. Have the application delete those that are over, or set --room-expiry."}

  - name: a drained relay has no space to offer
    interval: 1m
    input_series:
      - {series: 'brightrelay_reserved_streams{instance="a"}', values: 90x20}
      - {series: 'brightrelay_reserved_streams{instance="b"}', values: 0x20}
      - {series: 'brightrelay_limit_streams{instance="a"}', values: 100x20}
      - {series: 'brightrelay_limit_streams{instance="b"}', values: 100x20}
      - {series: 'brightrelay_draining{instance="a"}', values: 0x20}
      - {series: 'brightrelay_draining{instance="b"}', values: 0x9 1x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: ClusterNearlyFull, exp_alerts: []}
      - eval_time: 16m
        alertname: ClusterNearlyFull
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: New rooms will soon be refused. Add relays.}

  - name: the last relay is drained
    interval: 1m
    input_series:
      - {series: 'brightrelay_draining{instance="a"}', values: 1x20}
      - {series: 'brightrelay_draining{instance="b"}', values: 0x9 1x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: EveryRelayDraining, exp_alerts: []}
      - eval_time: 12m
        alertname: EveryRelayDraining
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Lessons cannot start, because every relay is drained or unfit."}

  - name: changes wait for a relay
    interval: 1m
    input_series:
      - {series: 'brightrelay_rooms_awaiting_relay{instance="a",relay="b"}', values: _x2 3x10}
    alert_rule_test:
      - {eval_time: 1m, alertname: RoomsWaitForARelay, exp_alerts: []}
      - eval_time: 5m
        alertname: RoomsWaitForARelay
        exp_alerts:
          - exp_labels: {severity: critical, relay: b}
            exp_annotations:
              summary: >-
                Changes to 3 rooms stay pending until b returns.
                If that machine is off for good, run: brightrelay relays forget b --started TIME.
                `relays list` has that time, or after a restore the whole command.

  - name: the peer port is closed under running lessons, at one relay for TCP alone
    interval: 1m
    input_series:
      - {series: 'brightrelay_hears_no_peer{instance="a"}', values: 0x4 1x5}
      - {series: 'brightrelay_rooms_exposed{instance="a", standby="none"}', values: 0x4 1x5}
      - {series: 'brightrelay_rooms_exposed{instance="b", standby="cold"}', values: 2x4 10x5}
      - {series: 'brightrelay_rooms{instance="b", role="owner"}', values: 10x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: LessonsWithoutStandby, exp_alerts: []}
      - eval_time: 7m
        alertname: LessonsWithoutStandby
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, standby: none}
            exp_annotations:
              summary: Lessons on a have no standby to fail over to. Check that other relays run, and that the peer port is open for UDP and TCP.
          - exp_labels: {severity: critical, instance: b}
            exp_annotations:
              summary: Lessons on b have no standby to fail over to. Check that other relays run, and that the peer port is open for UDP and TCP.
      - eval_time: 7m
        alertname: RelayHearsNoPeer
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: a hears no other relay. If they run, open the peer port between the nodes, and forget none of them.

  - name: one relay's disk stops taking its book, and another's store misses a write
    interval: 1m
    input_series:
      - {series: 'brightrelay_book_unwritten_seconds{instance="a", to="disk"}', values: 0 30 90 150}
      - {series: 'brightrelay_book_unwritten_seconds{instance="b", to="store"}', values: 0 0 12 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: AttendanceNotSaved, exp_alerts: []}
      - eval_time: 2m
        alertname: AttendanceNotSaved
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, to: disk}
            exp_annotations:
              summary: a cannot write its book of attendance to the disk, so a crash could shorten bills. Its log says why.

  - name: a relay doubts two visits before its first scrape, and another none
    interval: 1m
    input_series:
      - {series: 'brightrelay_cluster_events_total{event="doubtful_visits", instance="a"}', values: 2 2 2}
      - {series: 'brightrelay_cluster_events_total{event="doubtful_visits", instance="b"}', values: 0 0 0}
    alert_rule_test:
      - eval_time: 2m
        alertname: AttendanceInDoubt
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, event: doubtful_visits}
            exp_annotations:
              summary: a has heard time that may be in no bill. Its log lists each visit.

  - name: one relay's receiver of webhooks stays down, and another's fails once
    interval: 1m
    input_series:
      - {series: 'brightrelay_webhook_backlog{instance="a"}', values: 0 6x40}
      - {series: 'brightrelay_webhook_failed_tries_total{instance="a"}', values: 0+2x41}
      - {series: 'brightrelay_webhook_backlog{instance="b"}', values: 3x41}
      - {series: 'brightrelay_webhook_failed_tries_total{instance="b"}', values: 0x15 1x25}
    alert_rule_test:
      - eval_time: 25m
        alertname: WebhooksBackedUp
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: Events wait on a. Its log says what the receiver at webhook-url answers. They are kept for three days.

  - name: a recorder's files wait for a moment, and later for long
    interval: 15s
    input_series:
      - {series: 'brightrelay_recordings_unstored{instance="a"}', values: 0 1x2 0x16 1x20}
      - {series: 'brightrelay_recordings_unstored{instance="b"}', values: 0 1x2 0x16 1x20}
    alert_rule_test:
      - {eval_time: 3m, alertname: RecordingNotStored}
      - eval_time: 9m
        alertname: RecordingNotStored
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Recordings do not reach the archive, and wait in a recorder's spool. Its log says why. If it has stopped, start it again. If its disk is gone, run brightrelay holders forget.

  - name: a move of the archive ends, and another does not
    interval: 1m
    input_series:
      - {series: 'brightrelay_archive_moving{instance="a"}', values: 1x30 0x10 1x70}
    alert_rule_test:
      - {eval_time: 70m, alertname: ArchiveMoveUnfinished}
      - eval_time: 110m
        alertname: ArchiveMoveUnfinished
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A move of the archive has not ended, so no recording is announced. If brightrelay archive move has stopped, run it again.

  - name: an erasure waits for a minute, and another for an hour
    interval: 1m
    input_series:
      - {series: 'brightrelay_erasure_oldest_pending_seconds{instance="a"}', values: 0 60 0 0+60x70}
    alert_rule_test:
      - {eval_time: 60m, alertname: ErasurePending}
      - eval_time: 70m
        alertname: ErasurePending
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: An erasure has been pending for over an hour. See which disk or archive is behind in brightrelay holders list.

  - name: one lesson has no recorder, one has an old client, and one waits a moment
    interval: 15s
    input_series:
      - {series: 'brightrelay_lessons_unrecorded{instance="a"}', values: 0 1x20}
      - {series: 'brightrelay_people_unrecorded{instance="b"}', values: 0 1x20}
      - {series: 'brightrelay_lessons_unrecorded{instance="c"}', values: 0x13 1 0x6}
    alert_rule_test:
      - eval_time: 4m
        alertname: LessonNotRecorded
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: A lesson on a is not recorded in full. Check that enough recorders run and can store, and that no client has an old SDK.
          - exp_labels: {severity: critical, instance: b}
            exp_annotations:
              summary: A lesson on b is not recorded in full. Check that enough recorders run and can store, and that no client has an old SDK.
