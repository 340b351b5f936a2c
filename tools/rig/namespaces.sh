# shellcheck shell=bash
# What the scripts that run `peak` on one machine share. Relay N is 10.9.N.2, in a network namespace of its own.

# Every process, file and device lives in these namespaces, and ends with them.
[[ $$ == 1 ]] || exec unshare --net --mount --pid --kill-child --mount-proc "$0" "$@"
mount -t tmpfs run /run
rig=$(dirname "$0")
export BRIGHTRELAY=$1 KEYS=/run/keys SCENARIO=/run/peak.yaml BRIGHTRELAY_SHARDS=1 RELAYS
mapfile -t cores < <(taskset -cp $$ | cut -d: -f2 | tr , '\n' | while IFS=' -' read -r from to; do seq "$from" "${to:-$from}"; done)

commas() { local IFS=,; echo "$*"; }
# The script that uses this file defines cores_of, for a relay's number.
on() { DIR=/run/relay$1 GOMAXPROCS=2 ip netns exec "relay$1" taskset -c "$(cores_of "$1")" "$rig/peak" "$2" "10.9.$1.2" "${@:3}"; }
get() { curl -fsm 2 --cacert $KEYS/ca.crt -H "Authorization: Bearer $(head -1 $KEYS/api.key)" "https://10.9.$1.2:7440/$2"; }

add_machine() { # its name, and N
	ip netns add "$1"
	ip link add "to$2" type veth peer name eth0 netns "$1"
	printf '%s\n' "link set to$2 up" "addr add 10.9.$2.1/24 dev to$2" | ip -batch -
	printf '%s\n' "link set lo up" "link set eth0 up" "addr add 10.9.$2.2/24 dev eth0" "route add default via 10.9.$2.1" | ip -n "$1" -batch -
}

start_relays() { # how many
	RELAYS=$(seq -s ' ' -f 10.9.%g.2 "$1")
	ip link set lo up
	sysctl -qw net.ipv4.ip_forward=1
	"$BRIGHTRELAY" keys $KEYS --host "${RELAYS// /,}" >/dev/null
	for n in $(seq "$1"); do add_machine "relay$n" "$n"; done
	for n in $(seq "$1"); do on "$n" relay; done
	for n in $(seq "$1"); do
		until get "$n" readyz >/dev/null; do
			((SECONDS < 60)) || { tail /run/relay*/relay.log >&2; exit 3; }
			sleep 0.2
		done
	done
}

# Each client's media comes from one of 200 networks.
spread_homes() {
	local homes
	homes=$(for i in {0..199}; do echo "$i : 198.18.$i.1"; done | paste -sd,)
	nft -f - <<<"table ip homes { chain out { type nat hook postrouting priority 100; udp dport 7450 snat to numgen inc mod 200 map { $homes }; }; }"
}
