# Names, certificates and keys that change under a running process

## The problem

Model-run outside tests of 0.6 found three faults of one kind.

- After the name in `webhook-url` moved, 0 of 12 bills had reached the new backend 218 s later. A connection was closed only after an idle minute, and retries kept it busy.
- A renewed `store-cert` was never read. When etcd's members restarted after the old one's end, every node lost the store.
- Nothing announced a certificate's end: no gauge, alert or log line.

Reading the code for the same kind gave more. `store-ca`, `ca.crt`, `node.crt`, the API keys, the webhook keys and the system's authorities were each read once. The bucket's client, the recorder and both API clients kept a busy connection for good.

## What was built

`internal/platform/fresh` has one mechanism for each thing that goes stale.

| What | How | Used by |
| --- | --- | --- |
| Files | A goroutine compares their contents every 400 ms, and loads a change once two looks agree. | Certificates, authorities, API and webhook keys |
| Pools of HTTP connections | A new pool every 30 s. The former one finishes its requests. | Webhooks, the bucket, the recorder, the Go API client |
| Connections that must stay warm | The name is looked up every 15 s, and the connection is closed after two answers without its address. | The store, calls between nodes |
| The system's authorities | Read again with each pool, if a file's size or date has changed. | All of the second row |

## Options that lost

These were judged by reading, except where a number is given.

- **Close idle connections once a minute.** It was the testers' trial, and cured their script. A busy HTTP/2 connection is never idle, so it fails there. `TestBusyConnectionsFollowTheirName` keeps requests overlapping for that reason.
- **New pools between nodes too.** A takeover's first call would then pay for a handshake every 30 s. Watching the name costs nothing while it stays.
- **Watch the name everywhere.** S3 and load balancers answer with a changing part of their addresses, so uploads would be cut for nothing.
- **Read a file in the call that needs it,** as `tls-cert` was. A hung disk would then stop every API call.
- **Reload whatever is on the disk.** Copying a new key directory onto running nodes would split the cluster until the last copy. A node takes new node certificates only if the old and the new accept each other.
- **Reload `token.key` and `cluster.key`.** Neither ends or moves by itself. Restarts pace a rotation of the token key: each gives the running lessons new tokens. Two quick rotations with no restart would revoke the tokens with which they fail over. So both are still read once.
- **One fixed notice of three weeks.** A certificate of six days would always alert. The notice is a quarter of the life, if that is less.
- **The soonest end in `store-ca`.** Such a file keeps retired authorities. The gauge has the one that the last handshake used.

Node.js has no way to end its `fetch`'s connections, so one call in 50 carries `Connection: close`. So does one every 15 s, and each after an answer that no node gave. Closing all for 5 s of each minute would be exact, but would cost a handshake for each call of a rush.

## Wrong guesses

- The first dialer wrapped its connection, to learn when it closed. gRPC sets `TCP_USER_TIMEOUT` only on a bare `*net.TCPConn`, so the store would silently have lost that bound. It now asks the socket.
- `http.Transport.Clone` copies an offer of HTTP/2 without the ability to speak it, unless `ForceAttemptHTTP2` is set.
- etcd reads its peer certificate at each handshake, but its authority once. Raft's two transports now get the node's own settings. etcd's probes and version checks keep the old authority until that member restarts.
