# shellcheck shell=bash
# Counts a run's packets by kind, for the scripts that use namespaces.sh. Each defines `totals`, which prints names and counts.

declare -A kinds=([check]='@th,64,16 0x0001' [reply]='@th,64,16 0x0101' [dtls]='@th,64,8 20-63' [rtcp]='@th,64,2 2 @th,72,8 192-223' [rtp]='@th,64,2 2 @th,72,8 != 192-223')
columns="moves resent $(echo {out,in}_{rtp,rtcp,check,reply,dtls})"

thin_pairs() { # how many
	cat >"$SCENARIO" <<-END
		name: pairs
		duration: 120s
		media: {video: 8kbps, fps: 5, audio: 2kbps, audio_packets: 5}
		links: {clean: {down: 3Mbps}}
		rooms: [{name: pairs, count: $1, join_over: 10s, people: [{count: 2, link: clean}]}]
	END
}

count_kinds() { # in or out, a hook, and which packets
	echo "table ip count { chain $2 { type filter hook $2 priority 0;"
	for kind in "${!kinds[@]}"; do echo "meta l4proto udp $3 ${kinds[$kind]} counter comment \"$1_$kind\""; done
	echo "}; }"
}
counts() { "$@" nft list table ip count | sed -nE 's/.*packets ([0-9]+) .*"(.*)"/\2 \1/p'; }
metrics_of() {
	get "$1" metrics |
		sed -nE 's/^[^#]*takeovers_.* /moves /p; s/^[^#]*packets_resent_total.* /resent /p; s/^[^#]*link_round_trip_seconds_(sum|count)/\1/p; s/^brightrelay_overloaded/overloaded/p'
}
sums() { totals | awk '{ sum[$1] += $2 } END { for (k in sum) printf "%s %f\n", k, sum[k] }' && echo "time $EPOCHREALTIME"; }

row() {
	mv /run/after /run/before && sleep 4 && sums >/run/after
	awk -v columns="$columns" '{ d[$1] = $2 - d[$1]; last[$1] = $2 } END {
		printf "%d\t%d", 1000 * d["sum"] / (d["count"] + !d["count"]), last["overloaded"]
		for (i = 1; i <= split(columns, c); i++) printf "\t%.0f", d[c[i]] / (i == 1 ? 1 : d["time"])
		print "" }' /run/before /run/after
}
first_row() { sums >/run/after && echo "rtt_ms overloaded $columns" | tr ' ' '\t' && row; }
