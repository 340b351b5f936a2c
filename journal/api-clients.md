# API clients

## The problem

A backend that calls the API rightly must read a node's clock, send a deadline, repeat three codes at another node, and wait out a try that got no
answer. The manual takes two pages to say so.

## Where the Go client lives

| Option | Verdict |
| --- | --- |
| Export `internal/control/api` | An application would link etcd's server. |
| Put it all in `client`, and have the server import that | The store's handlers would depend on the media client. |
| A second implementation in `client` | The two would drift. |
| `internal/client/apiclient`, with the wire types, under both | Chosen. `client.API` is one line for each call, and leaves out backup and forget, whose repeats need a person's judgement. |

## A success is not the end of a call

My first sketch returned as soon as any node said yes. But an earlier try may still be on its way. If the caller then removes the member whom
that try adds, the late try could add them again. The nodes refuse most such calls as overtaken, and the manual lists those that they cannot see.
So a call returns only at the deadline of its last unanswered try. That costs up to 7 s when a node dies during a change.

It costs nothing when a node was already dead. The try then fails before it has a connection, or while it asks for the time, and nothing is under way.
A try has 7 s and not the commands' 12, since a node answers within 5.5 s and a silent one holds the call for the whole try.

## What differed in Node.js

The Go client keeps the ID `..` in its place by writing it `%2E%2E`. A WHATWG URL resolves that too, so `removeMember(room, "..")` would have
been sent as a path of the room. The client refuses such IDs itself, and `undefined`, which would have made a room of that name.

Webhooks are verified by the Standard Webhooks library in Go, and by WebCrypto in Node.js, so that the SDK's package keeps no dependency.
The test holds that to the specification's own example.
