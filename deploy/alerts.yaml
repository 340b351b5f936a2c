# Example Prometheus alerts. They expect the nodes under job="brightrelay".
groups:
  - name: brightrelay
    rules:
      - alert: RelayDown
        expr: up{job="brightrelay"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Its rooms have moved, so the cluster has less slack."
      - alert: RelayUnfit
        expr: brightrelay_unfit == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot carry lessons, and takes none. Its /readyz says why."
      - alert: RelayNotJoined
        expr: brightrelay_joined == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but has not joined the cluster. Its /readyz and its log say what it waits for."
      - alert: RelayHearsNoPeer
        expr: brightrelay_hears_no_peer == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} hears no other relay. If they run, open the peer port between the nodes, and forget none of them."
      - alert: RelayOnLossyLinks
        expr: brightrelay_lossy == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} loses many packets to the other relays, and gets new lessons only if they are full."
      - alert: LessonsWithoutStandby
        expr: >-
          brightrelay_rooms_exposed{standby="none"} > 0
          or brightrelay_rooms_exposed{standby="cold"} > ignoring (standby, role) (brightrelay_rooms{role="owner"} / 2 + 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Lessons on {{ $labels.instance }} have no standby to fail over to. Check that other relays run, and that the peer port is open for UDP and TCP."
      - alert: StoreMajorityInOneZone
        expr: max(brightrelay_store_majority_in_one_zone) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No lesson would fail over if one zone were lost. Put the store's members in three zones.
      - alert: StoreHasNoQuorum
        # A dead member reports nothing. Only a cluster that has had embedded members can miss them all.
        expr: >-
          max(brightrelay_store_has_leader) == 0
          or absent(brightrelay_store_has_leader) and on () count(last_over_time(brightrelay_store_has_leader[1d]))
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Running calls go on, but nobody can join, no room can be changed, and none fails over.
      - alert: StoreMemberOut
        expr: brightrelay_store_caught_up == 0 or brightrelay_store_has_leader == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The store member on {{ $labels.instance }} is not in the quorum. Its log says what it waits for."
      - alert: StoreUnreachable
        expr: rate(brightrelay_store_unavailable_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps failing to reach the store."
      - alert: StoreFilling
        # About 300,000 rooms, which is the most that has been tested. A rush of joins adds history for a few minutes.
        expr: brightrelay_store_size_bytes > 1e9
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Rooms are piling up in the store. Have the application delete those that are over, or set --room-expiry.
      - alert: StoreNearlyFull
        expr: brightrelay_store_size_bytes / brightrelay_store_quota_bytes > 0.7
        labels: {severity: critical}
        annotations:
          summary: The store refuses new rooms at its quota. Delete old rooms, or set a shorter --room-expiry.
      - alert: ClusterNearlyFull
        expr: sum(brightrelay_reserved_streams) / sum(brightrelay_limit_streams unless brightrelay_draining == 1) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: New rooms will soon be refused. Add relays.
      - alert: RoomsRefused
        expr: increase(brightrelay_cluster_events_total{event="refused_full"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Lessons cannot start, because no relay has capacity.
      - alert: EveryRelayDraining
        expr: min(brightrelay_draining) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Lessons cannot start, because every relay is drained or unfit.
      - alert: RoomsKeepMoving
        expr: sum(rate(brightrelay_cluster_events_total{event=~"takeovers_(dead|storeless|complaint|deaf|starved|congested)"}[2m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Rooms keep failing over. Look for a relay with a bad network or too little CPU.
      - alert: ChangesStayPending
        expr: sum(rate(brightrelay_cluster_events_total{event="changes_pending"}[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Changes keep waiting for a relay that does not answer. The API's answers name it.
      - alert: RoomsWaitForARelay
        expr: max by (relay) (brightrelay_rooms_awaiting_relay) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            Changes to {{ $value }} rooms stay pending until {{ $labels.relay }} returns.
            If that machine is off for good, run: brightrelay relays forget {{ $labels.relay }} --started TIME.
            `relays list` has that time, or after a restore the whole command.
      - alert: VideosPausedForCPU
        expr: increase(brightrelay_socket_rooms_shed_total[5m]) > 0 or sum without (shard) (brightrelay_shard_shed_streams) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks CPU or bandwidth, and has paused videos to keep the sound. Look for what else uses its cores, or add relays."
      - alert: ShardsRunLate
        expr: histogram_quantile(0.999, rate(brightrelay_shard_lateness_seconds_bucket[5m])) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks CPU, which delays everyone's media. Look for what else uses its cores."
      - alert: KernelDropsPackets
        expr: rate(brightrelay_socket_kernel_drops_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} loses packets in its receive buffers. Raise net.core.rmem_max."
      - alert: DeadlineFilterOff
        expr: brightrelay_deadline_filter == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can send a packet late if it is held up. Its log says what the deadline filter lacks."
      - alert: BudgetsStarveRepair
        expr: >-
          sum(rate(brightrelay_nacks_refused_total{reason="budget"}[10m]))
          / sum(rate(brightrelay_packets_resent_total[10m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Many losses go unrepaired for lack of tokens. The rooms' ratio or burst is too low for their links.
      - alert: CertificateEndsSoon
        expr: >-
          brightrelay_certificate_end_timestamp_seconds - time()
          < clamp_max((brightrelay_certificate_end_timestamp_seconds - brightrelay_certificate_start_timestamp_seconds) / 4, 21 * 86400)
        labels: {severity: warning}
        annotations:
          summary: "Renew the {{ $labels.certificate }} certificate of {{ $labels.instance }}. That needs no restart."
      - alert: CertificateHasEnded
        expr: brightrelay_certificate_end_timestamp_seconds < time()
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} has expired, so new connections fail."
      - alert: WebhooksBackedUp
        expr: >-
          (brightrelay_webhook_backlog > 0 and rate(brightrelay_webhook_failed_tries_total[15m]) > 0)
          or brightrelay_webhook_stored_batches > 10000 or brightrelay_webhook_backlog_fullness > 0.1
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Events wait on {{ $labels.instance }}. Its log says what the receiver at webhook-url answers. They are kept for three days."
      - alert: WebhooksLost
        expr: increase(brightrelay_webhook_given_up_total[1h]) + increase(brightrelay_webhook_dropped_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} gave up on events. Its log has each in full."
      - alert: AttendanceNotSaved
        expr: brightrelay_book_unwritten_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its book of attendance to the {{ $labels.to }}, so a crash could shorten bills. Its log says why."
      - alert: AttendanceInDoubt
        expr: increase(brightrelay_cluster_events_total{event="doubtful_visits"}[1h]) > 0 or (brightrelay_cluster_events_total{event="doubtful_visits"} > 0 unless brightrelay_cluster_events_total{event="doubtful_visits"} offset 1h)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has heard time that may be in no bill. Its log lists each visit."
      - alert: ReportsNotKept
        expr: increase(brightrelay_report_writes_failed_total[30m]) > 2 or increase(brightrelay_report_parts_dropped_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write lessons' reports, or has dropped some early. Its log says why."
      - alert: LessonNotRecorded
        expr: avg_over_time(brightrelay_lessons_unrecorded[1m]) > 0.5 or min_over_time(brightrelay_people_unrecorded[1m]) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A lesson on {{ $labels.instance }} is not recorded in full. Check that enough recorders run and can store, and that no client has an old SDK."
      - alert: RecordingNotStored
        expr: max by (job) (avg_over_time(brightrelay_recordings_unstored[1m])) > 0.5
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Recordings do not reach the archive, and wait in a recorder's spool. Its log says why. If it has stopped, start it again. If its disk is gone, run brightrelay holders forget."
      - alert: ArchiveMoveUnfinished
        expr: max by (job) (brightrelay_archive_moving) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A move of the archive has not ended, so no recording is announced. If brightrelay archive move has stopped, run it again."
      - alert: ErasurePending
        expr: max by (job) (brightrelay_erasure_oldest_pending_seconds) > 3600
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "An erasure has been pending for over an hour. See which disk or archive is behind in brightrelay holders list."
