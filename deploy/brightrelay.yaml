# The first of three nodes. The keys are the flags of `brightrelay serve --help`.
name: relay1
url: https://relay1.example.com:7440
keys: /etc/brightrelay/keys
data-dir: /var/lib/brightrelay
# The same on every node.
store-members: relay1=relay1.example.com:7442,relay2=relay2.example.com:7442,relay3=relay3.example.com:7442
