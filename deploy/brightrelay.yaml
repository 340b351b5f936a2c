# The first of three nodes. The keys are the flags of `brightrelay serve --help`.
name: relay1
# Port 443 serves both HTTPS and TURN over TLS, so a school that allows nothing else can still join.
url: https://relay1.example.com
# Behind a NAT, give the public addresses. Without IPv6, networks that have only IPv6 use TURN.
# media-advertise: 203.0.113.7,2001:db8::7
# Recommended, since it saves a quarter of the cores. Media then passes the host's firewall by, so filter in front of the host.
# Install fast-path.conf, and try the card with `brightrelay check-fast-path eth0`.
# fast-path: eth0
keys: /etc/brightrelay/keys
data-dir: /var/lib/brightrelay
# The same on every node.
store-members: relay1=relay1.example.com:7442,relay2=relay2.example.com:7442,relay3=relay3.example.com:7442
