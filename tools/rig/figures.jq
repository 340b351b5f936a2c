# Turns the samples that veth took, and bench's report, into one line of names and figures.
def pairs: split("\n")[] | split(" ") | select(length == 2) | {key: .[0], value: (.[1] | tonumber)};
def places($n): pow(10; $n) as $scale | . * $scale | round / $scale;

$report[0] as $r
| ([$before | pairs] | from_entries) as $first
| ([$after | pairs] | from_entries) as $last
| def rise($name): ($last[$name] // 0) - ($first[$name] // 0);
  def rate($name): rise($name) / rise("time");
  def mbit($way): (rate("brightrelay_socket_bytes_\($way)_total") + 28 * rate("brightrelay_socket_packets_\($way)_total")) * 8 / 1e6 | round;
  ([$busy | pairs] | group_by(.key) | map(map(.value) | add / length)) as $shards
| ($cores - rate("idle")) as $used
# Full rings lose and delay packets between the taps and the relay. Without a witness, that cannot be told from a late resend.
| ($witness == "" and rise("drops") > 0 and $r.promises.age.violations > 0 and $r.total.refused_joins == 0
    and ([$r.promises[].violations] | add) == $r.promises.age.violations and all($r.expect[]?; .met)) as $unproven
# What a witness has timed stands, however far the load generator fell behind.
| any($r.promises.age.examples[]?; endswith("on the relay's machine")) as $proven
| $r.relay.video_streams as $streams
| {
    streams_a_core: ($streams / $used | round),
    by_own_threads: ($streams / (rate("relay") + rate("polls")) | round),
    streams: $streams,
    cores: ($used | places(3)),
    polls: (rate("polls") | places(3)),
    busiest_shard: ($shards | max // 0 | places(2)),
    rss_mb: ($r.relay.rss_mb | round),
    late_frames_pct: ($r.total.late_frames * 100 | places(3)),
    late_audio_pct: ($r.total.late_audio * 100 | places(2)),
    delay_p50_ms: $r.total.frame_delay_p50_ms,
    video_kbps: ($r.total.video_kbps | round),
    mbit_out: mbit("out"),
    mbit_in: mbit("in"),
    packets_a_stream: (rate("brightrelay_socket_packets_out_total") / $streams | round),
    packets_a_message: (rise("brightrelay_socket_packets_out_total") / ([1, rise("brightrelay_socket_messages_out_total")] | max) | places(2)),
    fast_share: (rise("brightrelay_socket_fast_packets_out_total") / ([1, rise("brightrelay_socket_packets_out_total")] | max) | places(2)),
    veth_drops: rise("drops"),
    generator_cores: (rate("generator") | places(2)),
    lag_ms: $r.harness.lag_p99_ms,
    refused: $r.total.refused_joins,
    violations: ([$r.promises[].violations] | add),
    verdict: (if $proven then "fail" elif $unproven then "inconclusive" else $r.verdict end),
  }
| to_entries | map("\(.key) \(.value)") | join(" ")
